package dev.factd.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.fact.TestCommit;
import dev.factd.core.fact.TestNoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private static final long HASH = KeyHash.of(KeyHash.FACT, "quote/1");
  private static final int VALUE_BYTES = 20_000;

  private enum Step {
    COMMIT,
    WITHDRAW,
    DELETE,
    SEAL_ENTRY,
    APPLY_ENTRY
  }

  private final FactStore store = new FactStore(new EvidenceTable(), new TestNoticeLog());
  private final ShardEntry entry = new ShardEntry();
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
  private final PendingWrites writes = new PendingWrites(store, entry);
  private final Queue<byte[]> payloads = new ArrayDeque<>();
  private @Nullable FactRecord latest;
  private long ordinal;
  private long version;

  @Test
  void withdrawalLogsNoValue() {
    entry.begin(1, ++ordinal);
    runStep(Step.COMMIT);
    int commitLength = entry.getLength();

    runStep(Step.WITHDRAW);
    runStep(Step.WITHDRAW);

    assertThat(entry.getLength() - commitLength).isLessThan(200);
  }

  @Test
  void latestRecordIsTheLastWriteAtEveryStep() {
    entry.begin(1, ++ordinal);
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 10_000; count++) {
      runStep(Step.values()[random.nextInt(Step.values().length)]);

      assertThat(getBytes(writes.getLatest(HASH))).isEqualTo(getBytes(latest));
      if (!writes.contains(HASH)) {
        assertThat(getBytes(store.get(HASH))).isEqualTo(getBytes(latest));
      }
    }
  }

  private static byte @Nullable [] getBytes(@Nullable FactRecord record) {
    return record == null ? null : record.getBytes();
  }

  private void runStep(Step step) {
    switch (step) {
      case COMMIT -> putRecord(createCommit());
      case WITHDRAW -> {
        if (latest != null) {
          putRecord(latest.withWithdrawal(++version));
        }
      }
      case DELETE -> {
        latest = null;
        writes.deleteFact(HASH);
      }
      case SEAL_ENTRY -> {
        byte[] payload = entry.takeBytes();
        payloads.add(payload);
        writes.sealEntry(payload);
        entry.begin(1, ++ordinal);
      }
      case APPLY_ENTRY -> {
        for (int count = 0; count < 2 && !payloads.isEmpty(); count++) {
          ShardEntry.apply(payloads.remove(), 1, store);
          writes.removeFirstEntry(_ -> {});
        }
      }
    }
  }

  private void putRecord(FactRecord record) {
    latest = record;
    writes.putFact(record, true);
  }

  private FactRecord createCommit() {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) ++version);
    return TestCommit.encode(
        encoder,
        encoder.create(HASH, Definition.newBuilder().setKey("quote/1").build(), 0),
        new TestCommit(
            version, version, 1, 1, 1, 1, ByteString.copyFrom(value), Closure.EMPTY, List.of()));
  }
}
