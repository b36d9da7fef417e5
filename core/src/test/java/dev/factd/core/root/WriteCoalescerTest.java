package dev.factd.core.root;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WriteCoalescerTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
  private static final int HOT_KEY_COUNT = 63;
  private static final WriteRequest RENEWAL =
      WriteRequest.newBuilder()
          .addChanges(
              Change.newBuilder().setPut(Put.newBuilder().setKey("heartbeat").setTtlMs(30_000)))
          .build();
  private static final Condition HEARTBEAT_CONDITION =
      Condition.newBuilder().setKey("heartbeat").setVersion(1).build();

  private final List<LoggedWrite> publishedWrites = new ArrayList<>();
  private final HeapBudgets budgets = new HeapBudgets();

  @ParameterizedTest
  @CsvSource({"256, true", "2048, false"})
  void numberOfHeldWritesGrowsWithTheHeap(long heapMebibytes, boolean isPublishedEarly) {
    submitFastFeed(heapMebibytes);

    assertThat(publishedWrites.isEmpty()).isNotEqualTo(isPublishedEarly);
  }

  /** A publication outdates the run for which the writes are held. */
  @Test
  @ExpectedToFail(
      value = "Writes above the limit of held writes are published, not delayed at their clients",
      withExceptions = OpenBugException.class)
  void holdOutlastsAFastFeedOnASmallHeap() {
    submitFastFeed(256);

    assertBugIsFixed(() -> assertThat(publishedWrites.size()).isZero());
  }

  private void submitFastFeed(long heapMebibytes) {
    budgets.update(heapMebibytes << 20, 1);
    WriteCoalescer coalescer = createCoalescerWithHotKey("hot");
    WriteRequest write =
        WriteRequest.newBuilder()
            .setId(WriteId.newBuilder().setSequence(1))
            .addChanges(createPut("hot", ByteString.EMPTY))
            .build();

    for (int count = 0; count < 150_000; count++) {
      submitWrite(coalescer, write);
    }
  }

  @Test
  void writeThatMergesAllHeldWritesFitsInOneMessage() {
    List<RootEntry> entries = new ArrayList<>();
    WriteCoalescer coalescer =
        new WriteCoalescer(
            new StoppedLoop(),
            new RootState(new EvidenceTable()),
            budgets,
            writes ->
                entries.add(
                    RootEntry.newBuilder()
                        .addAllWrites(Lists.transform(writes, FlatWrite::toMessage))
                        .build()));
    WriteRequest.Builder mergingWrite = WriteRequest.newBuilder();
    for (int index = 0; index < HOT_KEY_COUNT; index++) {
      String key = "rate/" + index;
      coalescer.recordReport(
          RepairReport.newBuilder().addRunningKeyHashes(KeyHash.of(KeyHash.EVIDENCE, key)).build());
      submitWrite(coalescer, WriteRequest.newBuilder().addChanges(createPut(key, VALUE)).build());
      mergingWrite.addChanges(createPut(key, index < 7 ? VALUE : ByteString.EMPTY));
    }

    submitWrite(coalescer, mergingWrite.build());

    assertThat(entries.stream().mapToInt(RootEntry::getWritesCount).sum())
        .isEqualTo(HOT_KEY_COUNT + 1);
    assertThat(entries.getLast().getSerializedSize()).isLessThan(Limits.MAX_MESSAGE_BYTES);
  }

  @Test
  void renewalThatMakesANewVersionIsHeld() {
    WriteCoalescer coalescer = createCoalescerWithHotKey("heartbeat");

    submitWrite(coalescer, RENEWAL);
    submitWrite(coalescer, RENEWAL.toBuilder().addConditions(HEARTBEAT_CONDITION).build());

    assertThat(publishedWrites).containsExactly(FlatChange.encodeWrite(RENEWAL));
  }

  @Test
  void renewalDoesNotPublishTheHeldWritesThatTestItsRecord() {
    WriteCoalescer coalescer = createCoalescerWithHotKey("rate");
    submitWrite(
        coalescer,
        WriteRequest.newBuilder()
            .addChanges(createPut("rate", ByteString.EMPTY))
            .addConditions(HEARTBEAT_CONDITION)
            .build());

    submitWrite(coalescer, RENEWAL);

    assertThat(publishedWrites).isEmpty();
  }

  /** The record of {@link #RENEWAL} exists. */
  private WriteCoalescer createCoalescerWithHotKey(String key) {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(
        1,
        RootEntry.newBuilder()
            .setFormatVersion(RootState.FORMAT_VERSION)
            .addWrites(FlatChange.encodeWrite(RENEWAL))
            .build());
    WriteCoalescer coalescer =
        new WriteCoalescer(
            new StoppedLoop(),
            state,
            budgets,
            writes -> writes.forEach(write -> publishedWrites.add(write.toMessage())));
    coalescer.recordReport(
        RepairReport.newBuilder().addRunningKeyHashes(KeyHash.of(KeyHash.EVIDENCE, key)).build());
    return coalescer;
  }

  private static void submitWrite(WriteCoalescer coalescer, WriteRequest request) {
    coalescer.submitWrite(
        FlatWrite.of(FlatChange.encodeWrite(request)), new StoppedLoop().getNanoTime());
  }

  private static Change createPut(String key, ByteString value) {
    return Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)).build();
  }
}
