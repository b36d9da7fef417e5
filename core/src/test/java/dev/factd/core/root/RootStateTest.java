package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import org.junit.jupiter.api.Test;

class RootStateTest {
  @Test
  void onlyTheLastValueOfARevisionReachesTheTable() {
    RootState state = new RootState(new EvidenceTable());

    state.applyEntry(
        7, createEntry(createPut(1, 1, "rate"), createPut(1, 2, "rate"), createPut(1, 3, "rate")));

    RootRecord row = state.table.getRecord(KeyHash.of(KeyHash.EVIDENCE, "rate"));
    assertThat(row.value().toStringUtf8()).isEqualTo("v3");
    assertThat(state.table.getChangeCount()).isEqualTo(1);
  }

  @Test
  void writeThatSharesItsRevisionWithALaterOneIsReportedAsOverwritten() {
    RootState state = new RootState(new EvidenceTable());
    RootEntry entry =
        createEntry(createPut(1, 1, "rate"), createPut(2, 1, "fee"), createPut(3, 1, "rate"));

    // The second entry holds retries, which get the results of the first.
    for (long revision : new long[] {7, 8}) {
      assertThat(state.applyEntry(revision, entry).responses())
          .allMatch(response -> response.getRevision() == 7)
          .allMatch(response -> response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED)
          .extracting(WriteResponse::getIsOverwritten)
          .containsExactly(true, false, false);
    }
  }

  @Test
  void writeThatArrivesAfterALaterWriteOfItsClientIsReportedAsOverwritten() {
    RootState state = new RootState(new EvidenceTable());
    state.applyEntry(7, createEntry(createPut(1, 2, "rate")));

    RootState.Applied applied = state.applyEntry(8, createEntry(createPut(1, 1, "rate")));

    assertThat(applied.responses().getFirst().getIsOverwritten()).isTrue();
  }

  private static WriteRequest createPut(long clientId, long sequence, String key) {
    Put.Builder put =
        Put.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("v" + sequence));
    return WriteRequest.newBuilder()
        .setId(
            WriteId.newBuilder()
                .setClientId(clientId)
                .setSequence(sequence)
                .setOverlapsEarlierWrite(sequence > 1))
        .addChanges(Change.newBuilder().setPut(put))
        .build();
  }

  private static RootEntry createEntry(WriteRequest... requests) {
    RootEntry.Builder entry = RootEntry.newBuilder();
    for (WriteRequest request : requests) {
      entry.addWrites(LoggedWrite.newBuilder().setRequest(request));
    }
    return entry.build();
  }
}
