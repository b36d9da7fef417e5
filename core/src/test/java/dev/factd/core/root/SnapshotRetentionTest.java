package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap that an open snapshot takes while its thread waits for the disk. */
class SnapshotRetentionTest {
  private static final int RECORD_COUNT = 32_000;
  private static final int MAX_RETAINED_BYTES = 16 << 20;

  @Test
  void deletesOfSmallRecordsRetainLittleHeap() {
    assertThat(measureRetainedBytes(10)).isLessThan(MAX_RETAINED_BYTES);
  }

  @Test
  void deletesOfLargeRecordsRetainLittleHeap() {
    long retainedBytes = measureRetainedBytes(2_000);

    assertThat(retainedBytes).isLessThan(MAX_RETAINED_BYTES);
  }

  private static long measureRetainedBytes(int valueBytes) {
    RootState state = new RootState(new EvidenceTable());
    Put.Builder put = Put.newBuilder().setValue(ByteString.copyFrom(new byte[valueBytes]));
    applyChanges(state, index -> Change.newBuilder().setPut(put.setKey("rate/" + index)));
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of())) {
      applyChanges(state, index -> Change.newBuilder().setDeleteEvidence("rate/" + index));
      return snapshot.getRetainedBytes();
    }
  }

  private static void applyChanges(RootState state, IntFunction<Change.Builder> changeFactory) {
    for (int firstIndex = 0; firstIndex < RECORD_COUNT; firstIndex += 1_000) {
      WriteRequest.Builder request = WriteRequest.newBuilder();
      IntStream.range(firstIndex, firstIndex + 1_000)
          .mapToObj(changeFactory)
          .forEach(request::addChanges);
      long revision = state.table.getRevision() + 1;
      request.getIdBuilder().setClientId(1).setSequence(revision);
      RootEntry entry =
          RootEntry.newBuilder()
              .setFormatVersion(RootState.FORMAT_VERSION)
              .addWrites(FlatChange.encodeWrite(request.build()))
              .build();
      assertThat(state.applyEntry(revision, entry).responses().getFirst().getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
  }
}
