package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import dev.factd.protocol.SystemKeys;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class RootSnapshotLoadTest {
  /** Enough for partitioned slots, and for a heap that prepares its allocations. */
  private static final int ROW_COUNT = 310_000;

  private static final List<String> KEY_PREFIXES =
      List.of(
          "item/",
          "factd",
          "x".repeat(200),
          SystemKeys.GUARD_PREFIX,
          SystemKeys.GUARD_PREFIX + "x".repeat(200),
          SystemKeys.STAGE_PREFIX);

  @Test
  void loadedRowsEqualTheRowsThatWerePut() throws IOException {
    RootState state = new RootState(new EvidenceTable());
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < ROW_COUNT; index++) {
      String key = KEY_PREFIXES.get(index % 11 == 0 ? index % KEY_PREFIXES.size() : 0) + index;
      state.table.put(KeyHash.of(KeyHash.EVIDENCE, key), drawRow(key, random));
    }
    EvidenceRows expected = state.table.getRows();

    EvidenceRows loaded = saveAndLoadRows(state);

    RecordTable records = loaded.records[KeyHash.EVIDENCE];
    assertThat(records.getSize()).isEqualTo(ROW_COUNT);
    for (long hash : expected.records[KeyHash.EVIDENCE].collectAll()) {
      assertThat(records.get(hash)).isEqualTo(expected.records[KeyHash.EVIDENCE].get(hash));
      assertThat(loaded.deadlines.get(hash)).isEqualTo(expected.deadlines.get(hash));
      assertThat(loaded.evidenceChanges.getMaxVersion(hash))
          .isEqualTo(expected.evidenceChanges.getMaxVersion(hash));
    }
    assertThat(loaded.tombstoneCounts).isEqualTo(expected.tombstoneCounts);
    assertThat(loaded.newestTombstoneRevision).isEqualTo(expected.newestTombstoneRevision);
    assertThat(List.copyOf(loaded.systemRecords.getGuardedPrefixes()))
        .isNotEmpty()
        .isEqualTo(List.copyOf(expected.systemRecords.getGuardedPrefixes()));
  }

  /** Each optional field is present in some rows, and a few rows exceed a cell. */
  private static RootRecord drawRow(String key, SplittableRandom random) {
    long version = random.nextLong(1000, 1L << 40);
    boolean isDeleted = random.nextInt(10) == 0;
    byte[] value = new byte[isDeleted ? 0 : random.nextInt(random.nextInt(200) == 0 ? 9000 : 250)];
    random.nextBytes(value);
    return new RootRecord(
        ByteString.copyFromUtf8(key),
        version,
        version - random.nextInt(2),
        isDeleted,
        ByteString.copyFrom(value),
        version + random.nextInt(2),
        random.nextInt(2),
        isDeleted || random.nextInt(10) > 0 ? 0 : random.nextLong(1, 1L << 40),
        random.nextBoolean() ? null : new ChangeTimes(version - 1, 1L << 41, 1, 1L << 40));
  }

  private static EvidenceRows saveAndLoadRows(RootState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of())) {
      snapshot.writeTo(output);
    }
    try (ExecutorService allocator = Executors.newFixedThreadPool(2)) {
      return RootSnapshot.read(new ByteArrayInputStream(output.toByteArray()), _ -> true, allocator)
          .rows();
    }
  }
}
