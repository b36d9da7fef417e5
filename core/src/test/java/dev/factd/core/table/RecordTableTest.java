package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.testing.GcFinalization;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordTableTest {
  private int minLength = 1;

  private RecordTable createTable(boolean isStamped) {
    minLength = isStamped ? Long.BYTES + 1 : 1;
    return isStamped ? RecordTable.createStamped(0) : new RecordTable(0);
  }

  private static long getHash(int index) {
    return KeyHash.of(KeyHash.FACT, "fact/" + index);
  }

  private byte[] createRecord(Random random) {
    byte[] record = new byte[minLength + random.nextInt(random.nextInt(50) == 0 ? 20_000 : 400)];
    Arrays.fill(record, (byte) record.length);
    return record;
  }

  private void mutate(RecordTable table, Map<Long, byte[]> model, Random random, int count) {
    for (int step = 0; step < count; step++) {
      long hash = getHash(random.nextInt(700));
      if (random.nextInt(3) == 0) {
        table.remove(hash);
        model.remove(hash);
      } else {
        model.put(hash, createRecord(random));
        table.put(hash, model.get(hash));
      }
      table.compact(8);
    }
  }

  @Property(tries = 100, seed = "1")
  void behavesLikeAMap(@ForAll long seed, @ForAll boolean isStamped) {
    RecordTable table = createTable(isStamped);
    Map<Long, byte[]> model = new HashMap<>();
    mutate(table, model, new Random(seed), 5000);

    for (int index = 0; index < 700; index++) {
      assertThat(table.get(getHash(index))).isEqualTo(model.get(getHash(index)));
    }
    LongArrayList scanned = new LongArrayList();
    long cursor = 0;
    do {
      cursor = table.collectPage(cursor, 7, scanned);
    } while (cursor != 0);
    assertThat(scanned.toArray()).containsExactlyInAnyOrder(model.keySet().toArray());
  }

  @Test
  void heapBytesEqualTheLargeRecordsAndTheSumOfTheAdmittedChanges() {
    RecordTable table = new RecordTable(0);
    Random random = new Random(1);
    int[] lengths = new int[50];
    long admittedBytes = 0;
    for (int step = 0; step < 5_000; step++) {
      int index = random.nextInt(lengths.length);
      int length = random.nextInt(8) == 0 ? 0 : 8_192 + random.nextInt(-600, 600);
      admittedBytes += MemorySize.ofRecordChange(lengths[index], length).heapBytes();
      lengths[index] = length;
      if (length == 0) {
        table.remove(getHash(index));
      } else {
        table.put(getHash(index), new byte[length]);
      }
      table.compact(16);

      assertThat(table.getMemorySize().heapBytes())
          .isEqualTo(Arrays.stream(lengths).filter(stored -> stored > 8_192).sum())
          .isEqualTo(admittedBytes);
    }
  }

  @Test
  void countsTheBytesOfHugeRecordsSeparately() {
    RecordTable table = new RecordTable(4);
    table.put(getHash(0), new byte[100_000]);
    table.put(getHash(1), new byte[300_000]);
    table.put(getHash(2), new byte[400_000]);
    table.put(getHash(2), new byte[500_000]);
    table.remove(getHash(1));

    assertThat(table.getMemorySize().heapBytes()).isEqualTo(600_000);
    assertThat(table.getMemorySize().hugeArrayBytes()).isEqualTo(500_000);
  }

  @Test
  void largeTableKeepsEveryRecordThroughPartitioningAndGrowth() {
    RecordTable table = new RecordTable(0);
    int count = 1_000_000;
    for (int index = 0; index < count; index++) {
      table.put(getHash(index), Ints.toByteArray(index));
      if (index % 4 == 3) {
        table.remove(getHash(index - 3));
      }
    }

    LongArrayList scanned = new LongArrayList();
    long cursor = 0;
    do {
      cursor = table.collectPage(cursor, 5000, scanned);
    } while (cursor != 0);
    scanned.sort(null);
    int[] expected = IntStream.range(0, count).filter(index -> index % 4 != 0).toArray();
    assertThat(scanned.toLongArray())
        .isEqualTo(Arrays.stream(expected).mapToLong(RecordTableTest::getHash).sorted().toArray());
    assertThat(
            Arrays.stream(expected)
                .map(index -> Ints.fromByteArray(table.get(getHash(index))))
                .toArray())
        .isEqualTo(expected);
  }

  @Property(tries = 20, seed = "2")
  void snapshotIgnoresLaterChanges(@ForAll long seed, @ForAll boolean isStamped)
      throws IOException {
    Random random = new Random(seed);
    RecordTable table = createTable(isStamped);
    Map<Long, byte[]> expected = new HashMap<>();
    mutate(table, expected, random, 500);
    RecordTable.Snapshot snapshot = table.captureSnapshot();
    Map<Long, byte[]> laterExpected = new HashMap<>(expected);
    mutate(table, laterExpected, random, 500);
    RecordTable.Snapshot laterSnapshot = table.captureSnapshot();
    mutate(table, new HashMap<>(), random, 500);

    assertThat(readSnapshot(snapshot)).containsExactlyInAnyOrderEntriesOf(expected);
    snapshot.close();
    mutate(table, new HashMap<>(), random, 500);
    assertThat(readSnapshot(laterSnapshot)).containsExactlyInAnyOrderEntriesOf(laterExpected);
  }

  @Test
  void snapshotKeepsNoOriginalRecordThatItHasWritten() throws IOException {
    RecordTable table = new RecordTable(0);
    List<WeakReference<byte[]>> originals = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      table.put(getHash(index), Arrays.copyOf(Ints.toByteArray(index), 10_000));
      originals.add(new WeakReference<>(table.get(getHash(index))));
    }
    RecordTable.Snapshot snapshot = table.captureSnapshot();
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream() {
          private int changedCount;

          // Each record that is written is followed by the change of another.
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            super.write(source, offset, length);
            if (length > Long.BYTES && changedCount < 600) {
              table.put(getHash(changedCount++), new byte[1]);
            }
          }
        };

    snapshot.writeTo(new DataOutputStream(bytes));

    originals.forEach(GcFinalization::awaitClear);
    Set<Integer> indexes = new HashSet<>();
    RecordTable.readRecords(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())),
        (_, record) -> indexes.add(Ints.fromByteArray(record)));
    assertThat(indexes).hasSize(600);
    snapshot.close();
  }

  private static Map<Long, byte[]> readSnapshot(RecordTable.Snapshot snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    Map<Long, byte[]> restored = new HashMap<>();
    RecordTable.readRecords(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())), restored::put);
    return restored;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentReaderSeesOnlyWholeRecords(boolean isStamped) {
    RecordTable table = createTable(isStamped);
    long stableHash = getHash(-1);
    table.put(stableHash, new byte[minLength]);
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Integer> wrongCount =
        CompletableFuture.supplyAsync(
            () -> {
              int count = 0;
              for (int index = 0; !isDone.get(); index++) {
                byte[] record = table.get(getHash(index % 700));
                for (int offset = 0; record != null && offset < record.length; offset++) {
                  count += record[offset] == (byte) record.length ? 0 : 1;
                }
                count += table.contains(stableHash) ? 0 : 1;
              }
              return count;
            });

    mutate(table, new HashMap<>(), new Random(3), 1_000_000);
    isDone.set(true);

    assertThat(wrongCount.join()).isZero();
  }

  @Test
  void reusesMemoryAcrossRecordSizes() {
    RecordTable table = new RecordTable(20_000);
    for (int length = 100; length <= 400; length += 20) {
      for (int index = 0; index < 20_000; index++) {
        table.put(getHash(index), new byte[length]);
      }
    }

    assertThat(table.getMemorySize().getTotalBytes()).isLessThan(20_000L * 400 * 3 / 2);
  }

  /** No page becomes empty by itself until most records have left, and nothing calls compact. */
  @ParameterizedTest
  @ValueSource(ints = {40, 1_024, 4_096})
  void recordsThatChangeTheirSizeClassInRandomOrderNeedLittleFurtherMemory(int length) {
    int count = (32 << 20) / length;
    RecordTable table = new RecordTable(count);
    long slotBytes = table.getMemorySize().offHeapBytes();
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    indexes.forEach(index -> table.put(getHash(index), new byte[length]));
    Collections.shuffle(indexes, new Random(1));

    for (int index : indexes) {
      table.put(getHash(index), Arrays.copyOf(Ints.toByteArray(index), length + 1));
    }

    assertThat(table.getMemorySize().offHeapBytes() - slotBytes)
        .isLessThan(table.getLiveSize().offHeapBytes() * 108 / 100);
    assertThat(indexes).allMatch(index -> Ints.fromByteArray(table.get(getHash(index))) == index);
  }

  @Test
  void shorterRecordsAllocateNothingAndACompactionReleasesTheDifference() {
    int count = 40_000;
    RecordTable table = new RecordTable(count);
    long slotBytes = table.getMemorySize().offHeapBytes();
    IntStream.range(0, count).forEach(index -> table.put(getHash(index), new byte[400]));
    long fullBytes = table.getMemorySize().offHeapBytes();

    // Every second record first, so that no page becomes empty.
    for (int firstIndex = 0; firstIndex < 2; firstIndex++) {
      for (int index = firstIndex; index < count; index += 2) {
        table.put(getHash(index), Arrays.copyOf(Ints.toByteArray(index), 200));
      }
      assertThat(table.getMemorySize().offHeapBytes()).isEqualTo(fullBytes);
    }
    for (int step = 0; step < 1_000 && table.needsCompaction(); step++) {
      table.compact(count);
    }

    assertThat(table.needsCompaction()).isFalse();
    assertThat(table.getMemorySize().offHeapBytes() - slotBytes).isLessThan(count * 200L * 11 / 10);
    for (int index = 0; index < count; index++) {
      assertThat(table.get(getHash(index))).isEqualTo(Arrays.copyOf(Ints.toByteArray(index), 200));
    }
  }

  @Test
  void tightTableReleasesFreeSpaceThatAnotherKeeps() {
    int count = 200_000;
    RecordTable table = new RecordTable(count);
    IntStream.range(0, count).forEach(index -> table.put(getHash(index), new byte[200]));
    IntStream.range(0, count / 33).forEach(index -> table.remove(getHash(33 * index)));
    long looseBytes = table.getMemorySize().offHeapBytes();
    assertThat(table.needsCompaction()).isFalse();

    table.setTight(true);
    for (int step = 0; step < 1_000 && table.needsCompaction(); step++) {
      table.compact(count);
    }

    assertThat(table.needsCompaction()).isFalse();
    assertThat(looseBytes - table.getMemorySize().offHeapBytes()).isGreaterThan(count * 200L / 64);
  }

  @Test
  void compactionReleasesTheMemoryOfRemovedRecordsWhileAReaderRuns() {
    int count = 40_000;
    RecordTable table = new RecordTable(count);
    long slotBytes = table.getMemorySize().offHeapBytes();
    IntStream.range(0, count).forEach(index -> table.put(getHash(index), createRecord(index)));
    long fullBytes = table.getMemorySize().offHeapBytes() - slotBytes;
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> readerStart = new CompletableFuture<>();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              readerStart.complete(null);
              for (int index = 0; !isDone.get(); index = (index + 4) % count) {
                assertThat(table.get(getHash(index))).isEqualTo(createRecord(index));
              }
            });

    readerStart.join();
    IntStream.range(0, count)
        .filter(index -> index % 4 != 0)
        .forEach(index -> table.remove(getHash(index)));
    for (int step = 0; step < 1_000 && table.needsCompaction(); step++) {
      table.compact(1_000);
    }
    isDone.set(true);

    reader.join();
    assertThat(table.needsCompaction()).isFalse();
    assertThat(table.getMemorySize().offHeapBytes() - slotBytes).isLessThan(fullBytes * 3 / 10);
    for (int index = 0; index < count; index += 4) {
      assertThat(table.get(getHash(index))).isEqualTo(createRecord(index));
    }
  }

  private static byte[] createRecord(int index) {
    return Arrays.copyOf(Ints.toByteArray(index), 100 + index % 7 * 500);
  }

  @Test
  void keyHashesNeverChange() {
    assertThat(Long.toHexString(KeyHash.of(KeyHash.FACT, "quote/1"))).isEqualTo("2db7cfbd31125b6d");
  }
}
