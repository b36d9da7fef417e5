package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntrySizeTest {
  /** A deletion takes 9 bytes of a log entry, and its notice has the whole key. */
  @Test
  void fourMegabytesOfDeletionNoticesTakeFourEntries() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys =
          IntStream.range(0, 4_000).mapToObj(index -> index + "/" + "x".repeat(1_000)).toList();
      DefineRequest definitions = context.createDefineRequest(keys);
      WriteRequest.Builder deletions = WriteRequest.newBuilder();
      keys.forEach(key -> deletions.addChanges(Change.newBuilder().setDeleteFact(key)));
      context.callWithRetries(api -> api.define(definitions));
      long firstIndex = context.getStatus(SHARD_LEADER).getShards(0).getReplica().getAppliedIndex();
      // Without a consumer, no entry advances a cursor.
      context.auditSubscriber.setAbsent(true);

      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(500 * MILLISECOND);
      context.waitFor(context.getApi(0).write(context.writer.assignWriteId(deletions)));
      context.runFor(2_000);

      ShardStatus status = context.getStatus(SHARD_LEADER).getShards(0);
      assertThat(status.getFactCount()).isZero();
      assertThat(status.getReplica().getAppliedIndex() - firstIndex).isGreaterThanOrEqualTo(4);
      context.auditSubscriber.setAbsent(false);
    }
  }
}
