package dev.factd.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.factd.client.internal.ChannelFactory;
import dev.factd.client.internal.ConnectionSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to a cluster. Start with {@link #of}.
 *
 * @param endpoints {@code host:port} of one or more nodes; the client discovers the others
 * @param timeout how long a call is retried; a lookup's wait time is added to it
 * @param isPinned connect only to the single endpoint, whose node serves every call and relays the
 *     streams of workers and consumers
 * @param caFile PEM certificates that sign the nodes' certificates; null means plaintext
 * @param token the bearer token that every call carries; it needs {@code caFile}; surrounding
 *     whitespace is removed
 * @param maxPendingCount the limit of unfinished calls, for lookups, writes, other reads and other
 *     changes each
 * @param receiveBufferBytes about how much each stream and each consumer reads ahead
 * @param minEpoch the client uses no node with a lower recovery epoch; a recovery or restore prints
 *     the value
 * @param zone calls go to the nodes of this zone while those are healthy; empty for no preference
 */
public record ClientOptions(
    List<String> endpoints,
    Duration timeout,
    boolean isPinned,
    @Nullable Path caFile,
    @Nullable String token,
    int maxPendingCount,
    int receiveBufferBytes,
    long minEpoch,
    String zone)
    implements ConnectionSettings {
  /** Exceeds the longest hold of a write, which is 16 s. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  public static final Duration MAX_TIMEOUT = Duration.ofDays(1);
  private static final int DEFAULT_MAX_PENDING_COUNT = 1 << 18;
  private static final int MIN_RECEIVE_BUFFER_BYTES = 64 << 10;

  public ClientOptions {
    endpoints = List.copyOf(endpoints);
    requireNonNull(zone, "zone");
    checkArgument(!endpoints.isEmpty(), "endpoints must have at least one host:port");
    for (String endpoint : endpoints) {
      HostAndPort address = HostAndPort.fromString(endpoint);
      checkArgument(
          address.hasPort() && !address.getHost().isEmpty(),
          "endpoint '%s' must be host:port",
          endpoint);
    }
    checkArgument(
        !isPinned || endpoints.size() == 1,
        "a pinned client needs exactly one endpoint, got %s",
        endpoints);
    checkArgument(
        timeout.toMillis() > 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
        "timeout must be between 1 ms and 1 day, got %s",
        timeout);
    checkArgument(maxPendingCount > 0, "maxPendingCount must be positive, got %s", maxPendingCount);
    checkArgument(
        receiveBufferBytes >= MIN_RECEIVE_BUFFER_BYTES,
        "receiveBufferBytes must be at least %s, got %s",
        MIN_RECEIVE_BUFFER_BYTES,
        receiveBufferBytes);
    checkArgument(minEpoch >= 0, "minEpoch must not be negative, got %s", minEpoch);
    if (token != null) {
      token = token.strip();
      // gRPC drops a header with other characters, and logs its value.
      checkArgument(
          CharMatcher.inRange(' ', '~').matchesAllOf(token),
          "token must be one line of printable ASCII characters");
    }
  }

  public static ClientOptions of(List<String> endpoints) {
    return new ClientOptions(
        endpoints,
        DEFAULT_TIMEOUT,
        false,
        null,
        null,
        DEFAULT_MAX_PENDING_COUNT,
        ChannelFactory.DEFAULT_WINDOW_BYTES,
        0,
        "");
  }

  /** Parses comma-separated endpoints. */
  public static ClientOptions of(String endpoints) {
    return of(Splitter.on(',').trimResults().omitEmptyStrings().splitToList(endpoints));
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withPinned(boolean isPinned) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withCaFile(@Nullable Path caFile) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withToken(@Nullable String token) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withMaxPendingCount(int maxPendingCount) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withReceiveBufferBytes(int receiveBufferBytes) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withMinEpoch(long minEpoch) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  public ClientOptions withZone(String zone) {
    return new ClientOptions(
        endpoints,
        timeout,
        isPinned,
        caFile,
        token,
        maxPendingCount,
        receiveBufferBytes,
        minEpoch,
        zone);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "ClientOptions[endpoints=%s, timeout=%s, isPinned=%s, caFile=%s, maxPendingCount=%d]",
        endpoints,
        timeout,
        isPinned,
        caFile,
        maxPendingCount);
  }
}
