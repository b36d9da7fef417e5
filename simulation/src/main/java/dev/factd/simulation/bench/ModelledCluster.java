package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.common.base.Preconditions;
import com.google.protobuf.Message;
import dev.factd.bench.workload.Workload;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** A cluster without faults under a {@link MachineModel}, as its clients reach it. */
final class ModelledCluster {
  private static final int CONNECTION_LOOP_COUNT = 8;
  private static final long STEP_TIMEOUT_NANOS = 120 * SECOND;

  final Scheduler scheduler;
  final Counters counters;
  final MachineModel machine;
  private final SimulatedCluster cluster;
  private final Map<Integer, EventLoop> connectionLoops = new HashMap<>();
  private int streamCount;

  ModelledCluster(Workload workload, ModelOptions options) {
    int nodeCount = Objects.requireNonNullElse(options.nodeCount, workload.cluster().nodeCount());
    scheduler = new Scheduler(workload.seed(), Scheduler.TraceLevel.NONE);
    counters = new Counters(scheduler);
    machine = new MachineModel(options, counters, nodeCount);
    scheduler.setTiming(machine);
    ClusterSettings settings =
        new ClusterSettings(
            nodeCount,
            0,
            Math.min(nodeCount, workload.cluster().replicaCount()),
            Objects.requireNonNullElse(options.shardCount, 3 * nodeCount),
            options.shardLoopCount,
            NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
            NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
            NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
            0,
            new RaftSettings(SECOND, 5 * SECOND, Integer.MAX_VALUE, true));
    cluster = new SimulatedCluster(scheduler, settings);
    cluster.getNetwork().setQuality(new Network.Quality(0, 0, 0, 0));
  }

  int getNodeCount() {
    return cluster.getNodes().size();
  }

  /** Runs the cluster until every node is ready and every group has a leader. */
  Topology waitUntilReady() {
    while (scheduler.getTimeNanos() < STEP_TIMEOUT_NANOS) {
      scheduler.runFor(SECOND);
      List<NodeStatus> statuses = new ArrayList<>();
      for (int nodeId = 0; nodeId < getNodeCount(); nodeId++) {
        sendCall(nodeId, NodeApi::getStatus, statuses::add);
      }
      waitUntil("the status calls", () -> statuses.size() == getNodeCount());
      Topology topology = statuses.getFirst().getTopology();
      if (statuses.stream().allMatch(NodeStatus::getIsReady)
          && topology.getShardsList().stream().allMatch(ShardInfo::hasLeader)) {
        return topology;
      }
    }
    throw new IllegalStateException("the cluster did not become ready");
  }

  void waitUntil(String step, BooleanSupplier condition) {
    Preconditions.checkState(
        scheduler.runUntil(condition, STEP_TIMEOUT_NANOS),
        "%s did not finish in %s virtual seconds",
        step,
        STEP_TIMEOUT_NANOS / SECOND);
  }

  /** Sends a call whose failure ends the benchmark. */
  <R> void sendCall(
      int nodeId, Function<NodeApi, CompletableFuture<R>> call, Consumer<R> onResponse) {
    sendCall(nodeId, call, onResponse, ModelledCluster::abortBenchmark);
  }

  <R> void sendCall(
      int nodeId,
      Function<NodeApi, CompletableFuture<R>> call,
      Consumer<R> onResponse,
      Consumer<Throwable> onError) {
    sendToNode(
        getConnectionLoop(nodeId, 0),
        () -> {
          var _ =
              call.apply(cluster.getNode(nodeId).getApi())
                  .whenComplete(
                      (response, error) ->
                          sendToClient(
                              0,
                              error == null
                                  ? () -> onResponse.accept(response)
                                  : () -> onError.accept(error)));
        });
  }

  void sendLookup(
      int nodeId, int connectionIndex, LookupRequest request, Consumer<LookupResult> onResult) {
    EventLoop loop = getConnectionLoop(nodeId, connectionIndex);
    Consumer<LookupResponse> sink =
        response -> sendToClient(0, () -> response.getResultsList().forEach(onResult));
    sendToNode(
        loop,
        () -> cluster.getNode(nodeId).getApi().lookup(request, loop, Cancellation.NONE, sink));
  }

  private EventLoop getConnectionLoop(int nodeId, int connectionIndex) {
    return connectionLoops.computeIfAbsent(
        nodeId * CONNECTION_LOOP_COUNT + connectionIndex % CONNECTION_LOOP_COUNT,
        _ -> cluster.getNode(nodeId).getProcess().createLoop("client connections"));
  }

  private void sendToNode(EventLoop loop, Runnable handler) {
    scheduler.schedule(machine.getMinNetworkDelayNanos(), () -> loop.execute(handler));
  }

  private void sendToClient(int byteCount, Runnable handler) {
    machine.chargeMessage(byteCount);
    scheduler.schedule(machine.getMinNetworkDelayNanos(), handler);
  }

  private static void abortBenchmark(Throwable error) {
    throw new IllegalStateException("a request failed in a cluster without faults", error);
  }

  /** An ordered stream between a client and one node. */
  final class Stream<Q extends Message, R extends Message> implements Session.Sink<R> {
    private final EventLoop loop;
    private final Consumer<R> onResponse;
    private final IntConsumer onMessage;
    private final Session<Q> session;
    private List<R> unsentResponses = new ArrayList<>();
    private long flushCount;

    /** {@code onMessage} gets the byte count of each message in either direction. */
    Stream(
        int nodeId,
        BiFunction<NodeApi, Session.Sink<R>, Session<Q>> opener,
        Consumer<R> onResponse,
        IntConsumer onMessage) {
      this.loop = getConnectionLoop(nodeId, streamCount++ / getNodeCount());
      this.onResponse = onResponse;
      this.onMessage = onMessage;
      session = opener.apply(cluster.getNode(nodeId).getApi(), this);
    }

    void sendRequest(Q request) {
      onMessage.accept(request.getSerializedSize());
      sendToNode(loop, () -> session.receiveRequest(request));
    }

    @Override
    public void sendResponse(R response) {
      unsentResponses.add(response);
      flushResponses();
    }

    @Override
    public void sendDeferrableResponse(R response, long maxDelayNanos) {
      unsentResponses.add(response);

      long earlierFlushCount = flushCount;
      loop.schedule(
          maxDelayNanos,
          () -> {
            if (flushCount == earlierFlushCount) {
              flushResponses();
            }
          });
    }

    @Override
    public void fail(RequestException error) {
      sendToClient(0, () -> abortBenchmark(error));
    }

    private void flushResponses() {
      List<R> responses = unsentResponses;
      unsentResponses = new ArrayList<>();
      flushCount++;
      int byteCount = responses.stream().mapToInt(Message::getSerializedSize).sum();
      onMessage.accept(byteCount);
      sendToClient(byteCount, () -> responses.forEach(onResponse));
    }
  }
}
