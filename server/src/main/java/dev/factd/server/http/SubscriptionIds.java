package dev.factd.server.http;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.Topology;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's id in each shard, which an HTTP client keeps between streams as its event id.
 * The ids differ if several requests have created the subscription. The text lists each id with a
 * hexadecimal mask of its shards, as in "12:d,13:2". Ids recur in another cluster, so the text
 * starts with the cluster's uid and a slash. Thread-safe.
 */
final class SubscriptionIds {
  private static final Pattern ENTRY_PATTERN =
      Pattern.compile("([0-9]{1,18}):([0-9a-f]{1," + ShardMap.MAX_SHARD_COUNT / 4 + "})");

  private final Map<Integer, Long> idsByShard = new HashMap<>();

  private final String clusterPrefix;

  private SubscriptionIds(String clusterPrefix) {
    this.clusterPrefix = clusterPrefix;
  }

  /** {@code eventId} is null for a client's first stream. */
  static SubscriptionIds parseEventId(@Nullable String eventId, Topology topology) {
    String prefix = topology.getClusterUid() + "/";
    // A node of release 0.6.0 refuses an id with a prefix.
    boolean hasPrefix = topology.getFeatureLevel() >= 1 && topology.getClusterUid() != 0;
    SubscriptionIds ids = new SubscriptionIds(hasPrefix ? prefix : "");
    if (eventId == null) {
      return ids;
    }
    int prefixLength = eventId.indexOf('/') + 1;
    if (prefixLength > 0 && !eventId.startsWith(prefix)) {
      throw topology.getClusterUid() == 0
          ? new HttpException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the node has not joined a cluster")
          : new HttpException(
              ErrorCode.ERROR_CODE_NOT_FOUND,
              "Last-Event-ID is from another cluster, so notices are lost");
    }
    for (String entry : Splitter.on(',').split(eventId.substring(prefixLength))) {
      Matcher matcher = ENTRY_PATTERN.matcher(entry);
      if (!matcher.matches()) {
        throw HttpException.createInvalidArgument(
            "Last-Event-ID must be the id of an earlier stream");
      }
      BigInteger mask = new BigInteger(matcher.group(2), 16);
      for (int shard = 0; shard < mask.bitLength(); shard++) {
        if (mask.testBit(shard)) {
          ids.idsByShard.put(shard, Long.parseLong(matcher.group(1)));
        }
      }
    }
    return ids;
  }

  /** Throws if a shard has reported another id before. */
  synchronized void addIds(Map<Integer, Long> reportedIdsByShard) {
    reportedIdsByShard.forEach(
        (shard, id) -> {
          if (!idsByShard.computeIfAbsent(shard, _ -> id).equals(id)) {
            throw new HttpException(
                ErrorCode.ERROR_CODE_NOT_FOUND,
                "the subscription was deleted and created again since Last-Event-ID, so notices are"
                    + " lost");
          }
        });
  }

  /** Returns an empty string if no id is known. */
  synchronized String formatEventId() {
    if (idsByShard.isEmpty()) {
      return "";
    }
    Map<Long, BigInteger> masksById = new TreeMap<>();
    idsByShard.forEach(
        (shard, id) -> masksById.merge(id, BigInteger.ZERO.setBit(shard), BigInteger::or));
    return masksById.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + entry.getValue().toString(16))
        .collect(joining(",", clusterPrefix, ""));
  }
}
