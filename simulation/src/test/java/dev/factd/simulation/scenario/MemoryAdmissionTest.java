package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Topology;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node has a memory limit that its tables count against, and none may exceed it. */
class MemoryAdmissionTest {
  private final Map<Integer, Long> usedBytesByNode = new HashMap<>();
  private long limitBytes = Integer.MAX_VALUE;
  private double peakUtilization;

  @Test
  void valuesThatGrowInSmallStepsAreRefusedAndDeletesEndTheShortage() {
    try (TestCluster context = new TestCluster(1)) {
      limitMemory(context, 3, 12_000_000);

      assertThatThrownBy(
              () -> {
                for (int valueBytes = 3_000; valueBytes < 8_000; valueBytes += valueBytes / 10) {
                  for (int firstIndex = 0; firstIndex < 2_000; firstIndex += 20) {
                    context.waitFor(startPuts(context, 0, firstIndex, 20, valueBytes));
                    context.runFor(50);
                  }
                }
              })
          .hasMessageContaining("short of memory");
      assertThat(peakUtilization).isBetween(0.85, 0.95);

      WriteRequest.Builder deletes = WriteRequest.newBuilder();
      for (int index = 0; index < 2_000; index += 2) {
        deletes.addChangesBuilder().setDeleteEvidence("list/" + index);
      }
      context.waitFor(context.getApi(0).write(context.writer.assignWriteId(deletes)));
      context.runFor(3_000);

      assertThat(usedBytesByNode.get(0)).isLessThan(limitBytes * 6 / 10);
      context.putEvidence("fee", 1);
    }
  }

  @Test
  void sourceCanCreateItsOwnRecordsInAShortage() {
    try (TestCluster context = new TestCluster(1)) {
      fillNodes(context, 3, 0.78);

      assertThatThrownBy(() -> context.waitFor(startPuts(context, 0, 0, 1, 1)))
          .hasMessageContaining("short of memory");
      context.putEvidence("factd/source/erp/heartbeat", 1);
      context.putEvidence("factd/guard/cost/", 1);
    }
  }

  @Test
  void writesWithinOneHeartbeatShareTheFreeMemory() {
    try (TestCluster context = new TestCluster(2)) {
      limitMemory(context, 3, 4_000_000);

      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int index = 0; index < 90; index++) {
        writes.add(startPuts(context, index % 3, 20 * index, 20, 4_000));
      }
      context.runFor(2_000);

      assertThat(writes).anyMatch(CompletableFuture::isCompletedExceptionally);
      assertThat(peakUtilization).isBetween(0.6, 0.9);
    }
  }

  @Test
  void resultsWithinOneHeartbeatShareTheFreeMemory() {
    try (TestCluster context = new TestCluster(3)) {
      List<String> keys = defineFacts(context, 12);
      limitMemory(context, 3, 3_000_000);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);

      Outcome outcome = Outcome.OUTCOME_ACCEPTED;
      for (int count = 0; count < 100 && outcome != Outcome.OUTCOME_LIMIT_EXCEEDED; count++) {
        outcome = commitLargeValue(context, worker, 400_000);
      }
      context.runFor(500);

      assertThat(peakUtilization).isBetween(0.75, 0.95);
      assertThat(keys)
          .anyMatch(key -> context.lookupFact(0, key).getStatus() == FactStatus.FACT_STATUS_FAILED);
    }
  }

  @Test
  void singleLargeValueForecastsNoShortage() {
    try (TestCluster context = new TestCluster(4)) {
      defineFacts(context, 20);
      limitMemory(context, 3, 10_000_000);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);

      assertThat(commitLargeValue(context, worker, 1_000_000)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      context.runFor(500);

      context.putEvidence("fee", 1);
    }
  }

  @Test
  void rebuildAfterALostNodeWaitsForMemory() {
    ClusterSettings settings =
        new ClusterSettings(
            4,
            0,
            3,
            4,
            4,
            NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
            NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
            5_000,
            0,
            TestCluster.RAFT_SETTINGS);
    try (TestCluster context = new TestCluster(5, settings)) {
      fillNodes(context, 4, 0.72);

      context.cluster.crashNode(3);
      context.runFor(20_000);

      assertThat(peakUtilization).isLessThan(0.87);
      assertThat(getTopology(context).getIsRebalancing()).isTrue();
      assertThat(getMemoryWait(context)).contains("waits for memory", "over 85%");

      limitBytes *= 2;
      context.runFor(20_000);

      assertThat(getTopology(context).getShardsList())
          .allMatch(shard -> shard.getReplicasList().containsAll(List.of(0, 1, 2)));
      assertThat(getMemoryWait(context)).isEmpty();
    }
  }

  @Test
  void splitWaitsForMemoryAndItsParentReleasesTheMovedFacts() {
    try (TestCluster context = new TestCluster(6)) {
      fillNodes(context, 3, 0.72);
      long usedBytes = usedBytesByNode.get(0);

      ChangeMembershipRequest split = ChangeMembershipRequest.newBuilder().setShardCount(2).build();
      context.callWithRetries(api -> api.changeMembership(split));
      context.runFor(5_000);

      assertThat(getTopology(context).getShardsCount()).isEqualTo(1);
      assertThat(getMemoryWait(context)).contains("Shard 1 waits for memory");

      limitBytes *= 2;
      context.runFor(10_000);

      assertThat(getTopology(context).getShardsCount()).isEqualTo(2);
      assertThat(usedBytesByNode.get(0)).isLessThan(usedBytes * 12 / 10);
    }
  }

  /** Only a follower has a limit. After a first recovery, facts reserve nothing for another. */
  @Test
  void fullFollowerHasRoomForTheIndexOfALeader() {
    try (TestCluster context = new TestCluster(10)) {
      RolloutCompletionTest.recoverAllNodes(context);
      UnsubscribeRequest deletion = UnsubscribeRequest.newBuilder().setName("recovered").build();
      context.callWithRetries(api -> api.unsubscribe(deletion));
      context.startSubscriber("recovered");
      context.electLeader(TestCluster.SHARD_GROUP, TestCluster.SHARD_LEADER);
      long followerLimitBytes = 4_000_000;
      context
          .cluster
          .getNode(1)
          .setMemoryModel(
              tableSize ->
                  MemoryLimitsTest.createLimit(tableSize.getTotalBytes(), followerLimitBytes));
      context.startWorker();
      Program program = createProgram(100);

      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 5_000; index += 50) {
                  context.waitFor(startDefines(context, index, 50, program));
                  context.waitUntil(() -> getStaleCount(context) == 0);
                  context.runFor(300);
                }
              })
          .hasMessageContaining("short of memory");

      assertThat(context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getMemoryBytes())
          .isBetween(followerLimitBytes * 65 / 100, followerLimitBytes * 85 / 100);
    }
  }

  @Test
  void shortageOutlastsTheRestartOfItsNode() {
    try (TestCluster context = new TestCluster(7)) {
      context.cluster.getNode(1).setMemoryModel(_ -> MemoryLimitsTest.createLimit(800, 1_000));
      context.runFor(2_000);

      // The node has loaded nothing, and cannot catch up.
      context.cluster.crashNode(1);
      context.network.dropMessages(TestCluster.matchNode(1, TestCluster.SHARD_GROUP));
      context.cluster.startNode(1);
      context.cluster.getNode(1).setMemoryModel(_ -> MemoryLimitsTest.createLimit(0, 1_000));
      context.runFor(3_000);

      assertThatThrownBy(() -> context.putEvidence("fee", 1)).hasMessageContaining("node 1");
      context.healNetwork();
      context.runFor(10_000);
      context.putEvidence("fee", 1);
    }
  }

  @Test
  void factsThatAreAdmittedBeforeAnyCommitGetTheirValues() {
    try (TestCluster context = new TestCluster(8)) {
      limitMemory(context, 3, 4_000_000);
      Program program = createProgram(30);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 20_000; index += 100) {
                  context.waitFor(startDefines(context, index, 100, program));
                  context.runFor(100);
                }
              })
          .hasMessageContaining("short of memory");

      context.startWorker();
      context.runFor(30_000);

      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void firstCommitsWithinTheirReservationFitAfterValuesHaveGrownToTheirLevel() {
    try (TestCluster context = new TestCluster(14)) {
      context.waitFor(startPuts(context, 0, 0, 100, 9_000));
      context.waitFor(startDefines(context, 0, 16_000, createProgram(5)));
      limitMemory(context, 3, 10_000_000);
      assertThatThrownBy(
              () -> {
                for (int valueBytes = 9_000; valueBytes < 200_000; valueBytes += valueBytes / 10) {
                  for (int index = 0; index < 100; index += 5) {
                    context.waitFor(startPuts(context, 0, index, 5, valueBytes));
                    context.runFor(300);
                  }
                }
              })
          .hasMessageContaining("over 90%");

      context.startWorker();
      context.runFor(30_000);

      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void growingValuesLeaveTheReservationsOfFirstCommits() {
    try (TestCluster context = new TestCluster(14)) {
      context.waitFor(startPuts(context, 0, 0, 1, 9_000));
      context.waitFor(startDefines(context, 0, 16_000, createProgram(4)));
      context.runFor(2_000);
      // The definitions have reserved 15% of this limit.
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .setMemoryModel(_ -> MemoryLimitsTest.createLimit(16_000_000, 20_000_000));
      context.runFor(500);

      assertThatThrownBy(() -> context.waitFor(startPuts(context, 0, 0, 1, 9_900)))
          .hasMessageContaining("over 90%");

      context.startWorker();
      context.runFor(30_000);

      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void everyAdmittedSmallRecordCanChange() {
    try (TestCluster context = new TestCluster(15)) {
      limitMemory(context, 3, 4_000_000);
      int[] recordCount = {0};
      assertThatThrownBy(
              () -> {
                for (; recordCount[0] < 200_000; recordCount[0] += 200) {
                  context.waitFor(startSmallPuts(context, recordCount[0], 1));
                  context.runFor(300);
                }
              })
          .hasMessageContaining("over 75%");

      for (int index = 0; index < recordCount[0]; index += 200) {
        context.waitFor(startSmallPuts(context, index, 2));
        context.runFor(300);
      }

      assertThat(peakUtilization).isLessThan(0.92);
    }
  }

  @Test
  void firstChangeOfARecordIsRefusedOnlyIfItsLargerCellDoesNotFit() {
    try (TestCluster context = new TestCluster(16)) {
      context.putEvidence("rate", 1);
      context.putEvidence("fee", 1);
      context.putEvidence("rate", 2);
      WideRunMemoryTest.setUsedPercent(context, 99);

      context.putEvidence("rate", 3);

      assertThatThrownBy(() -> context.putEvidence("fee", 2)).hasMessageContaining("over 98%");
    }
  }

  /** No forecast can know the size of a commit before its function has run. */
  @Test
  void firstCommitsBeyondTheirReservationFailWithTheirCauseUntilMemoryIsAdded() {
    try (TestCluster context = new TestCluster(12)) {
      limitMemory(context, 3, 1_500_000);
      context.waitFor(startDefines(context, 0, 500, createProgram(0)));
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      Outcome outcome = Outcome.OUTCOME_ACCEPTED;
      // For 10 s after a compaction, a result is only delayed.
      for (int count = 0; count < 5_000 && outcome != Outcome.OUTCOME_LIMIT_EXCEEDED; count++) {
        outcome = commitLargeValue(context, worker, 4_000);
      }

      assertThat(peakUtilization).isBetween(0.8, 0.95);
      assertThat(IntStream.range(0, 500).mapToObj(index -> context.lookupFact(0, "quote/" + index)))
          .filteredOn(result -> result.getStatus() == FactStatus.FACT_STATUS_FAILED)
          .isNotEmpty()
          .allSatisfy(
              result ->
                  assertThat(result.getMessage())
                      .containsPattern("a value of 40.. bytes: node . is short of memory")
                      .contains("over 90%", "Delete data or add memory"));
      assertThatThrownBy(() -> context.waitFor(startDefines(context, 500, 1, createProgram(0))))
          .hasMessageContaining("short of memory");

      limitBytes *= 3;
      context.runFor(500);
      for (int count = 0; count < 1_000 && getStaleCount(context) > 0; count++) {
        commitLargeValue(context, worker, 4_000);
      }
      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void fullNodeRepairsItsFactsAfterAllHaveFailed() {
    try (TestCluster context = new TestCluster(9)) {
      context.putEvidence("rate", 11);
      context.waitFor(startDefines(context, 0, 16_000, createProgram(12)));
      context.startWorker();
      context.runFor(20_000);
      limitMemory(context, 3, limitBytes);
      limitBytes = (long) (limitBytes * peakUtilization / 0.90);
      context.runFor(500);
      peakUtilization = 0;

      context.putEvidence("rate", 13);
      context.runFor(5_000);
      context.putEvidence("rate", 2);
      context.runFor(15_000);

      assertThat(peakUtilization).isLessThan(1);
      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void fullNodeFindsFewStaleFactsAndStillDeletes() {
    try (TestCluster context = new TestCluster(13)) {
      context.putEvidence("rate", 11);
      context.waitFor(startDefines(context, 0, 2_000, createProgram(0)));
      Worker worker = context.startWorker();
      context.waitUntil(() -> getStaleCount(context) == 0);
      worker.setBroken(true);
      var leaderNode = context.cluster.getNode(TestCluster.SHARD_LEADER);
      leaderNode.setMemoryModel(_ -> MemoryLimitsTest.createLimit(97_000_000, 100_000_000));
      context.runFor(500);

      context.putEvidence("rate", 12);
      context.runFor(2_000);
      context.deleteFact("quote/0");
      context.runFor(500);

      assertThat(getStaleCount(context)).isBetween(1_000L, 1_500L);
      assertThat(context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getFactCount())
          .isEqualTo(1_999);
      assertThat(context.lookupFact(0, "quote/1").getStatus())
          .isNotEqualTo(FactStatus.FACT_STATUS_VALID);

      leaderNode.setMemoryModel(_ -> MemoryLimitsTest.createLimit(50_000_000, 100_000_000));
      worker.setBroken(false);
      context.runFor(10_000);
      assertThat(getStaleCount(context)).isZero();
    }
  }

  @Test
  void stormFitsAfterValuesHaveGrownToTheirLevel() {
    try (TestCluster context = new TestCluster(11)) {
      context.putEvidence("rate", 11);
      context.waitFor(startDefines(context, 0, 16_000, createProgram(0)));
      context.startWorker();
      context.waitUntil(() -> getStaleCount(context) == 0);
      limitMemory(context, 3, 8_000_000);
      assertThatThrownBy(
              () -> {
                for (int valueBytes = 9_000; valueBytes < 200_000; valueBytes += valueBytes / 10) {
                  for (int index = 0; index < 50; index += 5) {
                    context.waitFor(startPuts(context, 0, index, 5, valueBytes));
                    context.runFor(300);
                  }
                }
              })
          .hasMessageContaining("over 90%");

      context.putEvidence("rate", 12);
      context.runFor(10_000);

      assertThat(peakUtilization).isBetween(0.84, 0.99);
      assertThat(getStaleCount(context)).isZero();
    }
  }

  /** The program fails while "rate" is 13. It reads {@code keyCount} further keys before that. */
  private static Program createProgram(int keyCount) {
    List<Program.Step> steps = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      steps.add(new Program.FailIf(Key.ofEvidence("r" + index), 13));
    }
    steps.add(new Program.FailIf(Key.ofEvidence("rate"), 13));
    return new Program(TestCluster.FUNCTION, steps, 1_000, 0);
  }

  private static CompletableFuture<?> startDefines(
      TestCluster context, int firstIndex, int count, Program program) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      Definition definition =
          context.catalog.createDefinition("quote/" + index, program, List.of());
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    return context.getApi(0).define(request.build(), Cancellation.NONE);
  }

  private static CompletableFuture<?> startSmallPuts(
      TestCluster context, int firstIndex, long value) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    for (int index = firstIndex; index < firstIndex + 200; index++) {
      request.addChanges(Writer.createPut("list/" + index, value));
    }
    return context.getApi(0).write(context.writer.assignWriteId(request));
  }

  private static long getStaleCount(TestCluster context) {
    return context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getLeader().getStaleCount();
  }

  private void limitMemory(TestCluster context, int nodeCount, long byteCount) {
    limitBytes = byteCount;
    for (int nodeId : IntStream.range(0, nodeCount).toArray()) {
      context
          .cluster
          .getNode(nodeId)
          .setMemoryModel(
              tableSize -> {
                long usedBytes = tableSize.getTotalBytes();
                usedBytesByNode.put(nodeId, usedBytes);
                peakUtilization = Math.max(peakUtilization, (double) usedBytes / limitBytes);
                return MemoryLimitsTest.createLimit(usedBytes, limitBytes);
              });
    }
    context.runFor(500);
  }

  /** Defines facts with long keys, and sets the limit by the node that has the most. */
  private void fillNodes(TestCluster context, int nodeCount, double utilization) {
    List<String> keys = IntStream.range(0, 4_000).mapToObj(i -> i + "k".repeat(1_000)).toList();
    DefineRequest request = context.createDefineRequest(keys);
    context.callWithRetries(api -> api.define(request));
    context.startWorker();
    context.runFor(10_000);
    limitMemory(context, nodeCount, limitBytes);
    limitBytes = (long) (limitBytes * peakUtilization / utilization);
    context.runFor(500);
  }

  private static List<String> defineFacts(TestCluster context, int count) {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> "report/" + index).toList();
    DefineRequest request = context.createDefineRequest(keys);
    context.callWithRetries(api -> api.define(request));
    return keys;
  }

  /** Commits the right value with leading zeros. */
  static Outcome commitLargeValue(TestCluster context, ManualWorker worker, int zeroCount) {
    var job = worker.takeJob();
    WorkRequest.Builder request = job.createResultRequest(job.runProgram(), false).toBuilder();
    var result = request.getResultsBuilder(0).getResultsBuilder(0);
    result.setValue(ByteString.copyFromUtf8("0".repeat(zeroCount)).concat(result.getValue()));
    return context.waitFor(worker.sendResult(request.build()));
  }

  private static CompletableFuture<?> startPuts(
      TestCluster context, int nodeId, int firstIndex, int count, int valueBytes) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    ByteString value = ByteString.copyFromUtf8("0".repeat(valueBytes));
    for (int index = firstIndex; index < firstIndex + count; index++) {
      request.addChangesBuilder().getPutBuilder().setKey("list/" + index).setValue(value);
    }
    return context.getApi(nodeId).write(context.writer.assignWriteId(request));
  }

  private static Topology getTopology(TestCluster context) {
    return context.getStatus(0).getTopology();
  }

  private static String getMemoryWait(TestCluster context) {
    return context.getStatus(getTopology(context).getRootLeader()).getMemoryWait();
  }
}
