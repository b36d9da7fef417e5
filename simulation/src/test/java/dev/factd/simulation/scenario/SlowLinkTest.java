package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.stream.IntStream;

/** The links carry 20 kB/s, so a snapshot takes seconds. */
class SlowLinkTest {
  private static final int RECORD_COUNT = 300;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          3,
          0,
          3,
          1,
          1,
          NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
          NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
          NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
          0,
          new RaftSettings(SECOND, 5 * SECOND, 8, false, 1 << 20, 20_000));

  /** The leader must keep the entries that it appends during the download. */
  @SeededTest
  void replicaCatchesUpFromASnapshotWhileWritesContinue(long seed) {
    try (TestCluster context = new TestCluster(seed, SETTINGS)) {
      context.electLeader(TestCluster.ROOT_GROUP, 0);
      context.electLeader(TestCluster.SHARD_GROUP, TestCluster.SHARD_LEADER);
      context.cluster.crashNode(1);
      for (int batch = 0; batch < 30; batch++) {
        defineFacts(context, "old/" + batch + "/", 100);
      }

      context.cluster.startNode(1);

      long endNanos = context.scheduler.getTimeNanos() + 30 * SECOND;
      for (int batch = 0; !context.getStatus(1).getIsReady(); batch++) {
        assertThat(context.scheduler.getTimeNanos()).isLessThan(endNanos);
        defineFacts(context, "new/" + batch + "/", 5);
        context.runFor(100);
      }
    }
  }

  /** The root group takes a snapshot for each eighth of its state, so four during the download. */
  @SeededTest
  void rootReplicaCatchesUpOnALinkOfTwiceTheWriteRate(long seed) {
    try (TestCluster context = new TestCluster(seed, SETTINGS)) {
      context.electLeader(TestCluster.ROOT_GROUP, 0);
      context.cluster.crashNode(1);
      for (int index = 0; index < 3 * RECORD_COUNT; index++) {
        putRecord(context, index);
      }

      context.cluster.startNode(1);

      long startNanos = context.scheduler.getTimeNanos();
      for (int index = 0; !context.getStatus(1).getIsReady(); index++) {
        assertThat(index).as("writes of 10 kB/s").isLessThan(1_200);
        putRecord(context, index);
        long dueNanos = startNanos + index * SECOND / 10;
        context.scheduler.runFor(Math.max(0, dueNanos - context.scheduler.getTimeNanos()));
      }
    }
  }

  @SeededTest
  void distantLearnerIsPromotedWhileWritesContinue(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.crashNode(1);
      context.runFor(10_000);
      context.network.setSendDelay(1, 900 * MILLISECOND);
      // Just after a download, no request is old yet. Without heartbeats, that moment passes.
      context.network.dropMessages(TestCluster.matchNode(1, Network.PEER_CHANNEL));

      context.cluster.startNode(1);

      for (int index = 0; !context.getStatus(1).getIsReady(); index++) {
        assertThat(index).as("writes at intervals of 100 ms").isLessThan(600);
        if (index == 150) {
          context.healNetwork();
        }
        context.putEvidence("rate", index);
        context.runFor(100);
      }
      context.network.setSendDelay(1, 0);
    }
  }

  /** Writes an entry of about 1,000 bytes. */
  private static void putRecord(TestCluster context, int index) {
    Change.Builder change = Writer.createPut("record/" + index % RECORD_COUNT, 0).toBuilder();
    change.getPutBuilder().setValue(ByteString.copyFromUtf8("0".repeat(900) + index));
    context.writeChange(change.build());
  }

  private static void defineFacts(TestCluster context, String prefix, int factCount) {
    List<String> keys = IntStream.range(0, factCount).mapToObj(index -> prefix + index).toList();
    var request = context.createDefineRequest(keys);
    context.callWithRetries(api -> api.define(request));
  }
}
