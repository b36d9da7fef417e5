package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.SnapshotAbandonedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotBudgetTest {
  private static final int RECORD_COUNT = 8_000;
  private static final int RECORD_BYTES = 2_000;
  private static final int HEAP_LIMIT_BYTES = 4 << 20;

  private final SnapshotBudget budget = new SnapshotBudget();
  private final RecordTable table = RecordTable.createStamped(0);

  @Test
  void deletesNeedNoMemoryAndTheirCellsAreFreedAfterTheWrite() throws IOException {
    putRecords(1, RECORD_BYTES);
    MemorySize fullSize = table.getMemorySize();
    budget.update(HEAP_LIMIT_BYTES, 0, false);
    RecordTable.Snapshot snapshot = table.captureSnapshot(budget);

    table.collectAll().forEach((long hash) -> table.remove(hash));
    compactTable();

    assertThat(table.getMemorySize().offHeapBytes()).isLessThanOrEqualTo(fullSize.offHeapBytes());
    assertThat(table.getLiveSize()).isEqualTo(MemorySize.ZERO);
    assertSnapshotHasVersion(snapshot, 1, RECORD_BYTES);
    compactTable();
    assertThat(table.getMemorySize().offHeapBytes()).isLessThan(fullSize.offHeapBytes() / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {RECORD_BYTES, 10_000})
  void overwritesAboveTheBudgetAbandonTheSnapshotAndReleaseItsMemory(int length)
      throws IOException {
    putRecords(1, length);
    long fullBytes = table.getMemorySize().getTotalBytes();
    budget.update(HEAP_LIMIT_BYTES, 1 << 20, false);
    RecordTable.Snapshot snapshot = table.captureSnapshot(budget);

    putRecords(2, length);

    assertThat(snapshot.getRetainedSize()).isEqualTo(MemorySize.ZERO);
    assertThat(table.getMemorySize().getTotalBytes()).isLessThan(fullBytes + (2 << 20));
    assertThatThrownBy(() -> readRecords(snapshot)).isInstanceOf(SnapshotAbandonedException.class);
    assertSnapshotHasVersion(table.captureSnapshot(budget), 2, length);
  }

  @Test
  void indexOfNewKeysDoesNotGrowOnAFullNode() {
    budget.update(HEAP_LIMIT_BYTES, 0, true);
    RecordTable.Snapshot snapshot = table.captureSnapshot(budget);

    for (int index = 0; index < 100_000; index++) {
      table.put(getHash(index), new byte[16]);
    }

    assertThatThrownBy(() -> readRecords(snapshot)).isInstanceOf(SnapshotAbandonedException.class);
  }

  @Test
  void twoSnapshotsKeepTheirRecordsBesideOverwritesAndCompactions() throws Exception {
    putRecords(1, RECORD_BYTES);
    for (int version = 1; version < 20; version++) {
      int capturedVersion = version;
      RecordTable.Snapshot first = table.captureSnapshot(budget);
      RecordTable.Snapshot second = table.captureSnapshot(budget);
      FutureTask<Boolean> firstCheck =
          new FutureTask<>(
              () -> {
                assertSnapshotHasVersion(first, capturedVersion, RECORD_BYTES);
                return true;
              });
      Thread.ofPlatform().start(firstCheck);

      putRecords(100, RECORD_BYTES / 2);
      compactTable();
      putRecords(version + 1, RECORD_BYTES);

      assertThat(firstCheck.get()).isTrue();
      assertSnapshotHasVersion(second, version, RECORD_BYTES);
    }
  }

  private void compactTable() {
    for (int step = 0; step < 100 && table.needsCompaction(); step++) {
      table.compact(RECORD_COUNT);
    }
  }

  private void putRecords(int version, int length) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      table.put(getHash(index), createRecord(index, version, length));
    }
  }

  private static byte[] createRecord(int index, int version, int length) {
    byte[] record = new byte[length];
    Arrays.fill(record, (byte) version);
    ByteWriter.LONGS.set(record, length - Long.BYTES, (long) index);
    return record;
  }

  private static long getHash(int index) {
    return KeyHash.of(KeyHash.EVIDENCE, "rate/" + index);
  }

  private static void assertSnapshotHasVersion(
      RecordTable.Snapshot snapshot, int version, int length) throws IOException {
    Map<Long, byte[]> records = readRecords(snapshot);
    assertThat(records).hasSize(RECORD_COUNT);
    for (int index = 0; index < RECORD_COUNT; index++) {
      assertThat(Arrays.mismatch(records.get(getHash(index)), createRecord(index, version, length)))
          .isEqualTo(-1);
    }
  }

  private static Map<Long, byte[]> readRecords(RecordTable.Snapshot snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    snapshot.close();
    Map<Long, byte[]> records = new HashMap<>();
    RecordTable.readRecords(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())), records::put);
    return records;
  }
}
