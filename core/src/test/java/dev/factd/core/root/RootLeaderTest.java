package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RootLeaderTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

  private final Queue<byte[]> uncommittedPayloads = new ArrayDeque<>();
  private final List<Long> committedSequences = new ArrayList<>();

  private final HeapBudgets budgets = new HeapBudgets();

  private final RootLeader leader =
      new RootLeader(
          1,
          Reflection.newProxy(
              ConsensusGroup.class,
              (_, _, arguments) -> uncommittedPayloads.add((byte[]) arguments[1])),
          new StoppedLoop(),
          new RootState(new EvidenceTable()),
          new Pacing(),
          budgets,
          new LogClock(0, 0, 0));

  @Test
  void writesPastTheQueueLimitAreAppendedOnlyWhenTheirOriginRepeatsThem() throws IOException {
    List<WriteRequest> writes =
        LongStream.range(0, 150).mapToObj(index -> createWrite(index, "key" + index)).toList();

    writes.forEach(this::submitWrite);
    int firstCount = commitEntries();
    writes.forEach(this::submitWrite);

    // 128 MiB are queued, and 4 entries are in flight.
    assertThat(firstCount).isEqualTo(128 + 4);
    assertThat(commitEntries()).isEqualTo(writes.size() - firstCount);
  }

  @Test
  void queuedWritesFitASmallHeapAndLeaveRoomForALightClient() throws IOException {
    budgets.update(256 << 20, 1);
    WriteRequest.Builder write = WriteRequest.newBuilder();
    IntStream.range(0, 10_000).forEach(index -> write.addConditionsBuilder().setKey("k" + index));
    for (int sequence = 0; sequence < 200; sequence++) {
      submitWrite(write.setId(WriteId.newBuilder().setClientId(1).setSequence(sequence)).build());
    }

    submitWrite(
        write
            .clearConditions()
            .setId(WriteId.newBuilder().setClientId(2).setSequence(1000))
            .addChanges(Change.newBuilder().setDeleteEvidence("rate"))
            .build());

    // Each takes over 1 MB of heap. 4 entries are in flight.
    assertThat(commitEntries()).isBetween(10, 30);
    assertThat(committedSequences).contains(1000L);
  }

  @Test
  void writeOvertakesTheBacklogOfAnotherClientWhichKeepsItsOrder() throws IOException {
    LongStream.range(0, 100).forEach(index -> submitWrite(createWrite(index, "key" + index)));
    WriteRequest.Builder rareWrite = createWrite(1000, "rate").toBuilder();
    rareWrite.getIdBuilder().setClientId(2);

    submitWrite(rareWrite.build());
    commitEntries();

    // 4 entries are in flight, and the next one has 4 writes.
    assertThat(committedSequences.indexOf(1000L)).isLessThan(4 + 4);
    committedSequences.remove(1000L);
    assertThat(committedSequences).hasSize(100).isSorted();
  }

  @Test
  void emptyWriteFollowsTheBacklog() throws IOException {
    LongStream.range(0, 100).forEach(index -> submitWrite(createWrite(index, "key" + index)));

    submitWrite(
        WriteRequest.newBuilder()
            .setId(WriteId.newBuilder().setClientId(2).setSequence(1000))
            .build());
    commitEntries();

    assertThat(committedSequences).hasSize(101).isSorted();
  }

  @Test
  void entryWithTwoWritesOfAKeyReservesAnIndex() throws IOException {
    // The last two wait for the entries in flight, and then share one.
    LongStream.range(0, 6).forEach(sequence -> submitWrite(createWrite(sequence, "rate")));

    leader.onEntryCommitted(uncommittedPayloads.remove().length);

    assertThat(uncommittedPayloads.stream().anyMatch(RootLeader::isReservedIndex)).isTrue();
    assertThat(commitEntries()).isEqualTo(5);
  }

  @Test
  void writeThatNoReplicaCouldDecodeIsNotAppended() throws IOException {
    submitWrite(createNestedWrite(200));
    submitWrite(createWrite(2, "fee"));

    assertThat(commitEntries()).isEqualTo(1);
  }

  @Test
  void entryOfFormatTwoWithADeeplyNestedUnknownFieldApplies() {
    RootEntry.Builder entry = RootEntry.newBuilder().setFormatVersion(2).setStableRevision(7);
    entry.addWritesBuilder().setRequest(createNestedWrite(100));
    RootState state = new RootState(new EvidenceTable());
    EvidenceFeed feed =
        new EvidenceFeed(0, state, new StoppedLoop(), new HeapBudgets(), state::applyEntry);

    feed.receiveEntry(
        FeedEntry.newBuilder().setRevision(7).setPayload(entry.build().toByteString()).build());
    feed.applyStableEntries();

    assertThat(state.table.getVersion(KeyHash.of(KeyHash.EVIDENCE, "rate"))).isEqualTo(7);
  }

  private void submitWrite(WriteRequest request) {
    leader.submitWrites(List.of(FlatWrite.of(FlatChange.encodeWrite(request))));
  }

  private WriteRequest createNestedWrite(int depth) {
    UnknownFieldSet fields = UnknownFieldSet.getDefaultInstance();
    for (int level = 0; level < depth; level++) {
      UnknownFieldSet.Field group = UnknownFieldSet.Field.newBuilder().addGroup(fields).build();
      fields = UnknownFieldSet.newBuilder().addField(15, group).build();
    }
    return createWrite(1, "rate").toBuilder().setUnknownFields(fields).build();
  }

  /** Returns the number of writes. */
  private int commitEntries() throws IOException {
    int writeCount = 0;
    for (byte[] payload; (payload = uncommittedPayloads.poll()) != null; ) {
      for (LoggedWrite write : RootEntry.parseFrom(payload).getWritesList()) {
        committedSequences.add(write.getRequest().getId().getSequence());
        writeCount++;
      }
      leader.onEntryCommitted(payload.length);
    }
    return writeCount;
  }

  private WriteRequest createWrite(long sequence, String key) {
    return WriteRequest.newBuilder()
        .setId(WriteId.newBuilder().setClientId(1).setSequence(sequence))
        .addChanges(Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(VALUE)))
        .build();
  }
}
