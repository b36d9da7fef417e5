package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteCoalescerTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
  private static final int HOT_KEY_COUNT = 63;

  @Test
  void writeThatMergesAllHeldWritesFitsInOneMessage() {
    List<RootEntry> entries = new ArrayList<>();
    WriteCoalescer coalescer =
        new WriteCoalescer(
            new StoppedLoop(),
            new RootState(new EvidenceTable()),
            writes -> entries.add(RootEntry.newBuilder().addAllWrites(writes).build()));
    WriteRequest.Builder mergingWrite = WriteRequest.newBuilder();
    for (int index = 0; index < HOT_KEY_COUNT; index++) {
      String key = "rate/" + index;
      coalescer.recordReport(
          RepairReport.newBuilder().addRunningKeyHashes(KeyHash.of(KeyHash.EVIDENCE, key)).build());
      coalescer.submitWrite(
          FlatChange.encodeWrite(
              WriteRequest.newBuilder().addChanges(createPut(key, VALUE)).build()));
      mergingWrite.addChanges(createPut(key, index < 7 ? VALUE : ByteString.EMPTY));
    }

    coalescer.submitWrite(FlatChange.encodeWrite(mergingWrite.build()));

    assertThat(entries.stream().mapToInt(RootEntry::getWritesCount).sum())
        .isEqualTo(HOT_KEY_COUNT + 1);
    assertThat(entries.getLast().getSerializedSize()).isLessThan(Limits.MAX_MESSAGE_BYTES);
  }

  private static Change createPut(String key, ByteString value) {
    return Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)).build();
  }
}
