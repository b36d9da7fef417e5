package dev.factd.server.http;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EventAcknowledgement;
import dev.factd.protocol.EventAcknowledgementResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardInfo;
import dev.factd.server.grpc.Errors;
import dev.factd.server.grpc.GatewayClient;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.Caller;
import dev.factd.server.security.NodeCredentials;
import dev.factd.server.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices as server-sent events. Each stream is a consumer of the client SDK, with the caller's
 * token, since the shards' leaders are on several nodes. Thread-safe.
 */
final class NoticeRoutes {
  /** A stream has two platform threads and a connection to every node. */
  private static final int MAX_STREAM_COUNT = 64;

  /** A backlog stays in the outboxes, so that streams whose clients stop reading hold little. */
  private static final int RECEIVE_BUFFER_BYTES = 256 << 10;

  private static final long HEARTBEAT_INTERVAL_MILLIS = 1_000;

  /** Needs only a barrier. Readiness is no substitute: an unready node can still relay notices. */
  private static final GetRequest PROBE = GetRequest.newBuilder().addKeys("factd.probe").build();

  /** Each heartbeat has one probe, so this outlasts an election. */
  private static final int MAX_UNANSWERED_PROBE_COUNT = 6;

  /**
   * This many heartbeats outlast an election, or a connection timeout and the switch to a relay.
   */
  private static final int MAX_UNREACHABLE_HEARTBEAT_COUNT = 10;

  /**
   * @param ids the subscription's ids on this stream and the client's earlier ones
   * @param sentVersions the last version that was sent for each shard
   */
  private record OpenStream(
      String subscription,
      Caller caller,
      SubscriptionIds ids,
      CompletableFuture<NoticeConsumer> consumer,
      Map<Integer, Long> sentVersions) {}

  private final HttpConfig config;
  private final NodeApi node;
  private final GatewayClient members;
  private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);
  private final Map<HttpCall, OpenStream> streams = new ConcurrentHashMap<>();

  NoticeRoutes(HttpConfig config, NodeApi node, GatewayClient members) {
    this.members = members;
    this.config = config;
    this.node = node;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/notices/", Role.SUBSCRIBER, this::streamNotices),
        new Route("POST", "/v1/acknowledgements/", Role.SUBSCRIBER, this::acknowledgeNotices));
  }

  private void streamNotices(HttpCall call) throws IOException {
    call.getGrant().getCaller().checkSubscription(call.getKey());
    SubscriptionIds ids =
        SubscriptionIds.parseEventId(
            call.getExchange().getRequestHeaders().get("Last-Event-ID"), node.getTopology().join());
    if (!streamPermits.tryAcquire()) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the node already serves " + MAX_STREAM_COUNT + " notice streams");
    }
    EventStream events = new EventStream(call.getExchange());
    OpenStream stream =
        new OpenStream(
            call.getKey(),
            call.getGrant().getCaller(),
            ids,
            new CompletableFuture<>(),
            new ConcurrentHashMap<>());
    streams.put(call, stream);
    try (FactdClient client = FactdClient.connect(createClientOptions(call));
        NoticeConsumer consumer =
            client.consumeWithManualAcknowledgement(
                call.getKey(), batch -> sendBatch(stream, batch, events))) {
      stream.consumer().complete(consumer);
      sendHeartbeats(call, stream, events);
    } catch (AccessDeniedException | CompletionException | HttpException e) {
      if (e.getCause() instanceof IOException disconnection) {
        throw disconnection;
      }
      events.sendError(HttpException.fromFailure(e));
    } finally {
      streams.remove(call);
      streamPermits.release();
    }
  }

  /** The consumer lives only as long as the stream, so the client keeps the ids between streams. */
  private static void checkSubscriptionIds(OpenStream stream) {
    stream.ids().addIds(stream.consumer().join().getSubscriptionIds());
  }

  private static void sendBatch(OpenStream stream, NoticeBatch batch, EventStream events)
      throws IOException {
    checkSubscriptionIds(stream);
    events.sendId(stream.ids()::formatEventId);
    stream.sentVersions().merge(batch.getShard(), batch.getLastVersion(), Math::max);
    events.sendEvent("notices", batch);
  }

  /**
   * Returns or throws when the consumer, the connection or the token ends, or the node is cut off.
   */
  private void sendHeartbeats(HttpCall call, OpenStream stream, EventStream events)
      throws IOException, AccessDeniedException {
    CompletableFuture<Boolean> isEnded =
        stream.consumer().join().getTermination().thenApply(_ -> true);
    AtomicInteger unansweredProbeCount = new AtomicInteger();
    int unreachableHeartbeatCount = 0;
    while (!isEnded
        .copy()
        .completeOnTimeout(false, HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .join()) {
      call.getGrant().checkNotRevoked();
      checkSubscriptionIds(stream);
      checkMajority(unansweredProbeCount);
      List<Integer> leaderIds = findUnreachableLeaders(stream.consumer().join());
      unreachableHeartbeatCount = leaderIds.isEmpty() ? 0 : unreachableHeartbeatCount + 1;
      if (unreachableHeartbeatCount > MAX_UNREACHABLE_HEARTBEAT_COUNT) {
        throw new HttpException(
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            "the node reaches no client port of the shard leaders %s, so it may miss notices; reconnect to another node"
                .formatted(leaderIds));
      }
      events.sendHeartbeat();
      events.sendId(stream.ids()::formatEventId);
    }
  }

  /** Uses the node's topology, because a consumer that reaches no client port has none. */
  private List<Integer> findUnreachableLeaders(NoticeConsumer consumer) {
    Set<Integer> connectedIds = consumer.getConnectedNodeIds();
    return node.getTopology().join().getShardsList().stream()
        .filter(shard -> shard.hasLeader() && !connectedIds.contains(shard.getLeader()))
        .map(ShardInfo::getLeader)
        .distinct()
        .toList();
  }

  /** The consumer retries for ever, and only the HTTP client can move to another node. */
  private void checkMajority(AtomicInteger unansweredProbeCount) {
    if (unansweredProbeCount.incrementAndGet() > MAX_UNANSWERED_PROBE_COUNT) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "the node reaches no majority, so it may miss notices; reconnect to another node");
    }
    var _ =
        node.getEvidence(PROBE)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    unansweredProbeCount.set(0);
                  } else if (Errors.toDetail(failure).getCode()
                      == ErrorCode.ERROR_CODE_OVERLOADED) {
                    // The probe was not run, so it does not count.
                    unansweredProbeCount.updateAndGet(count -> Math.max(0, count - 1));
                  }
                });
  }

  /** A version that no stream has sent is refused, since it would drop undelivered notices. */
  private void acknowledgeNotices(HttpCall call) throws IOException {
    Acknowledgement acknowledgement = call.mergeBody(Acknowledgement.newBuilder()).build();
    int shard = acknowledgement.getShard();
    long version = acknowledgement.getVersion();
    if (version <= 0) {
      throw HttpException.createInvalidArgument("body.version must be an event's last_version");
    }
    call.getGrant().getCaller().checkSubscription(call.getKey());
    EventAcknowledgement request =
        EventAcknowledgement.newBuilder()
            .setSubscription(call.getKey())
            .setAcknowledgement(acknowledgement)
            .build();
    if (!acknowledgeLocally(request, call.getGrant().getCaller())
        && !acknowledgeRemotely(request, call)) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          String.format(
              Locale.ROOT,
              "no open stream of subscription '%s' has sent version %d of shard %d",
              call.getKey(),
              version,
              shard));
    }
    call.sendJson(202, Map.of());
  }

  /**
   * Returns whether a stream of this node has sent the version. A stream of a token with wider
   * prefixes than those of {@code caller} does not count. It does not block.
   */
  boolean acknowledgeLocally(EventAcknowledgement request, Caller caller) {
    int shard = request.getAcknowledgement().getShard();
    long version = request.getAcknowledgement().getVersion();
    List<OpenStream> senders =
        streams.values().stream()
            .filter(stream -> stream.subscription().equals(request.getSubscription()))
            .filter(stream -> caller.hasAllKeysOf(stream.caller()))
            .filter(
                stream -> version > 0 && stream.sentVersions().getOrDefault(shard, 0L) >= version)
            .toList();
    senders.forEach(stream -> stream.consumer().join().acknowledge(shard, version));
    return !senders.isEmpty();
  }

  /**
   * Behind a load balancer, any node may have the stream. A node that does not answer fails the
   * call only if no other accepts it.
   */
  private boolean acknowledgeRemotely(EventAcknowledgement request, HttpCall call) {
    CompletableFuture<Void> acceptance = new CompletableFuture<>();
    CompletableFuture<?>[] answers =
        members
            .<EventAcknowledgementResponse>callMembers(
                call.getAuthorization(),
                () ->
                    CompletableFuture.completedFuture(
                        EventAcknowledgementResponse.getDefaultInstance()),
                (stub, observer) -> stub.acknowledgeEvent(request, observer))
            .values()
            .stream()
            .map(
                answer ->
                    answer.thenApply(
                        response -> response.getIsAccepted() && acceptance.complete(null)))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.anyOf(acceptance, CompletableFuture.allOf(answers)).join();
    return acceptance.isDone();
  }

  private ClientOptions createClientOptions(HttpCall call) {
    ClientOptions options =
        ClientOptions.of(config.clientAddress()).withReceiveBufferBytes(RECEIVE_BUFFER_BYTES);
    NodeCredentials credentials = config.credentials();
    if (credentials == null) {
      return options;
    }
    return options
        .withCaFile(credentials.getCaFile())
        .withToken(Authorizer.parseToken(call.getAuthorization()));
  }
}
