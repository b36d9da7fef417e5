package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.node.Node;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One client's load beside another's requests. The load bypasses the oracle. */
class OverloadIsolationTest {
  private static final int LINK_BYTES_PER_SECOND = 2_000_000;
  private static final int VALUE_BYTES = 100_000;
  private static final int MAX_WRITE_MILLIS = 3_000;
  private static final int BACKLOG_WRITE_COUNT = 400;

  @Test
  void oneLargeGetIsOneTask() {
    assertThat(measureKeysPerTask(1)).isEqualTo(Limits.MAX_BATCH_COUNT);
  }

  @Test
  void concurrentLargeGetsYieldTheNodeLoop() {
    int keyCount = measureKeysPerTask(40);

    assertThat(keyCount).isLessThanOrEqualTo(4 * Limits.MAX_BATCH_COUNT);
  }

  @Test
  void smallWriteIsAnsweredSoonBesideLargeWritesWithinTheCapacity() {
    assertThat(measureSmallWriteMillis(LINK_BYTES_PER_SECOND / 2)).isLessThan(MAX_WRITE_MILLIS);
  }

  @Test
  void smallWriteIsAnsweredSoonBesideAnExcessOfLargeWrites() {
    assertThat(measureSmallWriteMillis(3 * LINK_BYTES_PER_SECOND)).isLessThan(MAX_WRITE_MILLIS);
  }

  @Test
  void singleWriteOvertakesTheBacklogOfAnotherNode() {
    assertThat(countWritesBeforeSingleWrite(2)).isLessThan(BACKLOG_WRITE_COUNT / 2);
  }

  @Test
  void singleWriteOvertakesTheBacklogOfAnotherClient() {
    assertThat(countWritesBeforeSingleWrite(1)).isLessThan(BACKLOG_WRITE_COUNT / 2);
  }

  @Test
  void lightReaderIsServedWhileAWriterFillsItsShareOfTheRequests() {
    TestCluster context = startCluster(Long.MAX_VALUE);
    HeapBudgetTest.setHeapBytes(context, 256 << 20);
    IntStream.range(0, 3).forEach(id -> context.cluster.getNode(id).getDrive().startHang());
    List<CompletableFuture<WriteResponse>> writes =
        Stream.generate(() -> getApi(context, 1).write(createPuts("list/", 1, VALUE_BYTES)))
            .limit(BACKLOG_WRITE_COUNT)
            .toList();
    assertThat(writes.getLast().exceptionNow()).hasMessageContaining("the client has a backlog");

    GetRequest request =
        GetRequest.newBuilder()
            .addAllKeys(IntStream.range(0, 2_000).mapToObj(index -> "rate/" + index).toList())
            .build();

    assertThat(context.waitFor(getApi(context, 1).getEvidence(request)).getRecordsCount())
        .isEqualTo(2_000);
  }

  @Test
  void lightWriterIsServedWhileLargeReadsWaitForTheirBarrier() {
    TestCluster context = startCluster(Long.MAX_VALUE);
    HeapBudgetTest.setHeapBytes(context, 256 << 20);
    GetRequest request =
        GetRequest.newBuilder()
            .addAllKeys(IntStream.range(0, 2_000).mapToObj(index -> "rate/" + index).toList())
            .build();
    // No virtual time passes, so no barrier completes.
    List<CompletableFuture<GetResponse>> reads =
        Stream.generate(() -> getApi(context, 1).getEvidence(request)).limit(1_000).toList();
    assertThat(reads.getLast()).isCompletedExceptionally();

    CompletableFuture<WriteResponse> write =
        getApi(context, 1).write(createPuts("list/", 10, VALUE_BYTES));

    assertThat(context.waitFor(write).getRevision()).isPositive();
  }

  @Test
  void backupRetainsLittleHeapUnderWritesOfNewKeys() {
    assertThat(measureBackupRetainedBytes("fee/")).isLessThan(8 << 20);
  }

  @Test
  void backupRetainsLittleHeapUnderOverwrites() {
    long retainedBytes = measureBackupRetainedBytes("rate/");

    assertThat(retainedBytes).isLessThan(8 << 20);
  }

  /** Returns the most keys that node 1 has read in one task. A refused call reads none. */
  private static int measureKeysPerTask(int callCount) {
    TestCluster context = startCluster(Long.MAX_VALUE);
    GetRequest request =
        GetRequest.newBuilder()
            .addAllKeys(
                IntStream.range(0, Limits.MAX_BATCH_COUNT)
                    .mapToObj(index -> "rate/" + index)
                    .toList())
            .build();
    Map<Long, Integer> keyCountsByEvent = new HashMap<>();
    List<CompletableFuture<Integer>> calls =
        Stream.generate(() -> getApi(context, 1).getEvidence(request))
            .map(
                call ->
                    call.thenApply(
                        response ->
                            keyCountsByEvent.merge(
                                context.scheduler.getEventCount(),
                                response.getRecordsCount(),
                                Integer::sum)))
            .limit(callCount)
            .toList();
    context.waitUntil(() -> calls.stream().allMatch(CompletableFuture::isDone));
    return Collections.max(keyCountsByEvent.values());
  }

  /** Returns the virtual time until a write is applied or refused, after 4 s of large writes. */
  private static long measureSmallWriteMillis(int offeredBytesPerSecond) {
    TestCluster context = startCluster(LINK_BYTES_PER_SECOND);
    for (int index = 0; index < 4 * offeredBytesPerSecond / VALUE_BYTES; index++) {
      var _ = getApi(context, 0).write(createPuts("list/" + index + "/", 1, VALUE_BYTES));
      context.runFor(1_000L * VALUE_BYTES / offeredBytesPerSecond);
    }
    long startNanos = context.scheduler.getTimeNanos();
    context.waitUntil(
        getApi(context, 0).write(context.createWrite(Writer.createPut("rate", 1)))::isDone);
    return (context.scheduler.getTimeNanos() - startNanos) / MILLISECOND;
  }

  /** Queues a backlog at node 1, and then sends another client's write to {@code nodeId}. */
  private static long countWritesBeforeSingleWrite(int nodeId) {
    TestCluster context = startCluster(Long.MAX_VALUE);
    WriteRequest batch = createPuts("list/", 1_000, 1);
    List<CompletableFuture<WriteResponse>> backlog =
        Stream.generate(() -> getApi(context, 1).write(batch)).limit(BACKLOG_WRITE_COUNT).toList();
    long revision =
        context
            .waitFor(
                getApi(context, nodeId).write(context.createWrite(Writer.createPut("rate", 1))))
            .getRevision();
    return backlog.stream()
        .filter(write -> context.waitFor(write).getRevision() <= revision)
        .count();
  }

  /** Stores 32 MB under {@code rate/}, and writes as much again while a backup is open. */
  private static long measureBackupRetainedBytes(String writtenPrefix) {
    TestCluster context = TestCluster.startWithShardOnEachNode(1, 1);
    context.waitUntilReady(0);
    writeRecords(context, "rate/", 2_000);
    try (StateMachine.Snapshot backup = context.waitFor(getApi(context, 0).captureRootBackup())) {
      writeRecords(context, writtenPrefix, 2_001);
      return backup.getRetainedBytes();
    }
  }

  private static void writeRecords(TestCluster context, String prefix, int valueBytes) {
    for (int index = 0; index < 8; index++) {
      context.waitFor(
          getApi(context, 0).write(createPuts(prefix + index + "/", 2_000, valueBytes)));
    }
  }

  private static WriteRequest createPuts(String prefix, int putCount, int valueBytes) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    for (int index = 0; index < putCount; index++) {
      request.addChangesBuilder().getPutBuilder().setKey(prefix + index).setValue(value);
    }
    return request.build();
  }

  private static Node getApi(TestCluster context, int nodeId) {
    return context.cluster.getNode(nodeId).getApi();
  }

  /** Starts three nodes that take no snapshot. Node 0 leads the root group. */
  private static TestCluster startCluster(long linkBytesPerSecond) {
    TestCluster context =
        new TestCluster(
            1,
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
                new RaftSettings(
                    SECOND, 5 * SECOND, 10_000_000, false, VALUE_BYTES, linkBytesPerSecond)));
    context.electLeader(TestCluster.ROOT_GROUP, 0);
    IntStream.range(0, 3).forEach(context::waitUntilReady);
    return context;
  }
}
