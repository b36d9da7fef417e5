package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.commons.io.FileUtils;

class SegmentLogTest {
  private static final int SMALL_SEGMENT_BYTES = 1_000;
  private static final int LARGE_SEGMENT_BYTES = 1 << 20;

  private final List<Throwable> errors = new ArrayList<>();
  private final Disk disk = new Disk(() -> false, errors::add);
  private final TreeMap<Long, LogRecord> expectedEntries = new TreeMap<>();
  private Path directory;
  private SegmentLog log;

  @BeforeTry
  void createDirectory() throws IOException {
    directory = Files.createTempDirectory("factd-log");
    expectedEntries.clear();
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    log.shutdown();
    FileUtils.deleteDirectory(directory.toFile());
    assertThat(errors).isEmpty();
  }

  @Property(seed = "1", tries = 25)
  void matchesModelUnderRandomOperations(@ForAll Random random) throws IOException {
    log = new SegmentLog(disk, directory, SMALL_SEGMENT_BYTES);
    for (int step = 0; step < 30; step++) {
      long lastIndex = log.getLastLogIndex();
      long index = lastIndex - random.nextInt(expectedEntries.size() + 1);
      switch (random.nextInt(10)) {
        case 0 -> {
          assertThat(log.truncateSuffix(index)).isTrue();
          expectedEntries.tailMap(index, false).clear();
          assertThat(log.getLastLogIndex()).isEqualTo(index);
        }
        case 1 -> {
          long firstIndexKept = index + 1 + random.nextInt(3);
          assertThat(log.truncatePrefix(firstIndexKept)).isTrue();
          expectedEntries.headMap(firstIndexKept).clear();
          assertThat(log.getLastLogIndex()).isEqualTo(Math.max(lastIndex, firstIndexKept - 1));
        }
        case 2 -> {
          assertThat(log.reset(index + 1)).isTrue();
          expectedEntries.clear();
          assertThat(log.getLastLogIndex()).isEqualTo(index);
        }
        case 3, 4 -> {
          reopenLog(SMALL_SEGMENT_BYTES);
          assertThat(log.getLastLogIndex()).isEqualTo(lastIndex);
        }
        default -> appendBatch(random);
      }
      assertEntriesMatch();
    }
  }

  @Property(seed = "1", tries = 200)
  void changedByteIsReportedOrHarmless(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 255) int mask) throws IOException {
    log = new SegmentLog(disk, directory, LARGE_SEGMENT_BYTES);
    appendBatch(random);
    appendBatch(random);
    byte[] content = readUsedBytes();
    int offset = random.nextInt(content.length);
    content[offset] ^= (byte) mask;
    Files.write(listSegments().getLast(), content);
    if (offset < content.length - Long.BYTES) {
      assertThatThrownBy(() -> reopenLog(LARGE_SEGMENT_BYTES))
          .isInstanceOf(DamagedDataException.class);
    } else {
      reopenLog(LARGE_SEGMENT_BYTES);
      assertEntriesMatch();
    }
  }

  /** A write that was not synced reaches the disk in any parts, but never with its sync marker. */
  @Property(seed = "1", tries = 100)
  void tornBatchLeavesEveryEarlierEntry(@ForAll Random random) throws IOException {
    log = new SegmentLog(disk, directory, LARGE_SEGMENT_BYTES);
    appendBatch(random);
    long syncedIndex = log.getLastLogIndex();
    int syncedBytes = readUsedBytes().length - Long.BYTES;
    appendBatch(random);
    byte[] content = readUsedBytes();
    content = Arrays.copyOf(content, random.nextInt(syncedBytes, content.length - Long.BYTES + 1));
    int holeOffset = random.nextInt(syncedBytes, content.length + 1);
    Arrays.fill(content, holeOffset, random.nextInt(holeOffset, content.length + 1), (byte) 0);
    Files.write(listSegments().getLast(), content);

    reopenLog(LARGE_SEGMENT_BYTES);
    assertThat(log.getLastLogIndex()).isGreaterThanOrEqualTo(syncedIndex);
    expectedEntries.tailMap(log.getLastLogIndex(), false).clear();
    appendBatch(random);
    reopenLog(LARGE_SEGMENT_BYTES);
    assertEntriesMatch();
  }

  @Example
  void missingSegmentIsReported() throws IOException {
    log = new SegmentLog(disk, directory, SMALL_SEGMENT_BYTES);
    Random random = new Random(1);
    while (listSegments().size() < 3) {
      appendBatch(random);
    }
    Files.delete(listSegments().get(1));
    assertThatThrownBy(() -> reopenLog(SMALL_SEGMENT_BYTES)).hasMessageContaining("is missing");
  }

  @Example
  void damageAfterOpeningIsReportedOnRead() throws IOException {
    log = new SegmentLog(disk, directory, LARGE_SEGMENT_BYTES);
    appendBatch(new Random(1));
    reopenLog(LARGE_SEGMENT_BYTES);
    byte[] content = readUsedBytes();
    content[content.length - 3 * Long.BYTES] ^= 1;
    Files.write(listSegments().getLast(), content);
    assertThat(log.getEntry(log.getLastLogIndex())).isNull();
    assertThat(errors.removeFirst()).isInstanceOf(DamagedDataException.class);
  }

  private void appendBatch(Random random) {
    List<LogRecord> batch = new ArrayList<>();
    for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
      long index = log.getLastLogIndex() + batch.size() + 1;
      long term = random.nextInt(1, 100);
      if (random.nextInt(5) == 0) {
        Members members = new Members(List.of(random.nextInt(9)), List.of(9));
        batch.add(
            StoredMembers.encodeConfiguration(index, term, new Membership(members, List.of())));
      } else {
        byte[] payload = new byte[random.nextInt(300)];
        random.nextBytes(payload);
        batch.add(new LogRecord(index, term, LogRecord.DATA, ByteBuffer.wrap(payload)));
      }
      expectedEntries.put(index, batch.getLast());
    }
    assertThat(log.appendEntries(batch)).isTrue();
  }

  private void assertEntriesMatch() {
    expectedEntries.forEach((index, entry) -> assertThat(log.getEntry(index)).isEqualTo(entry));
    assertThat(log.getEntry(log.getLastLogIndex() + 1)).isNull();
  }

  private void reopenLog(int segmentBytes) throws IOException {
    log.shutdown();
    log = new SegmentLog(disk, directory, segmentBytes);
  }

  private List<Path> listSegments() throws IOException {
    return Disk.listFiles(directory, Segment.NAME_PATTERN);
  }

  /** Returns the last segment through its last sync marker. */
  private byte[] readUsedBytes() throws IOException {
    Path file = listSegments().getLast();
    try (Segment segment = Segment.open(disk, file, index -> {})) {
      return Arrays.copyOf(Files.readAllBytes(file), (int) segment.getUsedBytes());
    }
  }
}
