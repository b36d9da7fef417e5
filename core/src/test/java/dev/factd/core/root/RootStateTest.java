package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import org.junit.jupiter.api.Test;

class RootStateTest {
  @Test
  void onlyTheLastValueOfARevisionReachesTheTable() {
    RootState state = new RootState(new EvidenceTable());
    RootEntry.Builder entry = RootEntry.newBuilder();
    for (int sequence = 1; sequence <= 3; sequence++) {
      Put.Builder put =
          Put.newBuilder().setKey("rate").setValue(ByteString.copyFromUtf8("v" + sequence));
      entry.addWrites(
          LoggedWrite.newBuilder()
              .setRequest(
                  WriteRequest.newBuilder()
                      .setId(WriteId.newBuilder().setClientId(1).setSequence(sequence))
                      .addChanges(Change.newBuilder().setPut(put))));
    }

    state.applyEntry(7, entry.build());

    RootRecord row = state.table.getRecord(KeyHash.of(KeyHash.EVIDENCE, "rate"));
    assertThat(row.value().toStringUtf8()).isEqualTo("v3");
    assertThat(state.table.getChangeCount()).isEqualTo(1);
  }
}
