package dev.factd.simulation.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.bench.graph.LookupKeys;
import dev.factd.bench.sample.LookupSample;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Slots;
import dev.factd.protocol.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;

/**
 * One entry of {@code lookups}, or one {@code lookup_burst}. Each batch comes from the next client.
 * A client asks its preferred node if that has the key's shard, and otherwise another replica.
 */
final class LookupTraffic {
  private final VirtualRun run;
  private final Workload.Lookups lookups;
  private final LongToIntFunction facts;
  private final double keysPerBatch;
  private long drawCount;

  private LookupTraffic(
      VirtualRun run, Workload.Lookups lookups, LongToIntFunction facts, double keysPerBatch) {
    this.run = run;
    this.lookups = lookups;
    this.facts = facts;
    this.keysPerBatch = keysPerBatch;
  }

  static void scheduleLookups(
      VirtualRun run, ModelOptions options, Event.LookupBurst burst, int entryIndex) {
    Workload.Lookups lookups = burst.lookups();
    double ratePerClient = lookups.ratePerSecond() / Math.max(1, lookups.clientCount());
    double keysPerBatch =
        Math.max(lookups.batchSize(), ratePerClient * (double) options.lookupBatchMicros / 1e6);
    LookupKeys.createSequence(run.getGraph(), lookups, entryIndex)
        .map(facts -> new LookupTraffic(run, lookups, facts, keysPerBatch))
        .ifPresent(
            traffic ->
                run.repeatAtRate(
                    burst.atSeconds(),
                    burst.durationSeconds(),
                    lookups.ratePerSecond() / keysPerBatch,
                    traffic::sendBatch));
  }

  private void sendBatch(long batchIndex) {
    Topology topology = run.getTopology();
    int preferredNodeId = (int) (batchIndex % topology.getNodesCount());
    Map<Integer, IntArrayList> factsByNode = new TreeMap<>();
    while (drawCount < (batchIndex + 1) * keysPerBatch) {
      int fact = facts.applyAsInt(drawCount++);
      int shard =
          Slots.getShard(
              run.getGraph().getFactKey(fact).getBytes(UTF_8), topology.getShardsCount());
      List<Integer> replicas = topology.getShards(shard).getReplicasList();
      int nodeId =
          replicas.contains(preferredNodeId)
              ? preferredNodeId
              : replicas.get(preferredNodeId % replicas.size());
      factsByNode.computeIfAbsent(nodeId, _ -> new IntArrayList()).add(fact);
    }
    int connectionIndex = (int) (batchIndex / topology.getNodesCount());
    factsByNode.forEach((nodeId, nodeFacts) -> sendRequest(nodeId, connectionIndex, nodeFacts));
  }

  private void sendRequest(int nodeId, int connectionIndex, IntArrayList requestedFacts) {
    LookupRequest.Builder request = LookupRequest.newBuilder().setWaitMs(lookups.waitMillis());
    requestedFacts.forEach(fact -> request.addKeys(run.getGraph().getFactKey(fact)));
    long startNanos = run.scheduler.getTimeNanos();
    run.cluster.sendLookup(
        nodeId,
        connectionIndex,
        request.build(),
        result -> recordSample(requestedFacts.getInt((int) result.getId()), result, startNanos));
  }

  private void recordSample(int fact, LookupResult result, long startNanos) {
    run.lookups.append(
        new LookupSample(
            fact,
            (short) 0,
            result.getStatus() == FactStatus.FACT_STATUS_REFUSED,
            result.getStatus() == FactStatus.FACT_STATUS_VALID,
            lookups.waitMillis(),
            (int) result.getVersion(),
            startNanos,
            run.scheduler.getTimeNanos()));
  }
}
