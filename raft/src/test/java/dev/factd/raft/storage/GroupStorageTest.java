package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupStorageTest {
  private static final int GROUP_ID = 4;
  private static final int WINDOW_BYTES = 2 << 20;

  @TempDir Path directory;
  private final PageCacheDisk disk = new PageCacheDisk();
  private GroupStorage storage;

  @BeforeEach
  void createStorageWithOneEntry() throws IOException {
    storage = GroupStorage.open(disk, directory, GROUP_ID, 1 << 20, true);
    storage.terms().saveVote(3, TermFile.NO_VOTE);
    assertThat(appendEntry(1)).isTrue();
  }

  @AfterEach
  void closeStorage() {
    storage.log().shutdown();
  }

  @Test
  void entriesAfterAFailedSyncAndARestartSurviveARemount() throws IOException {
    disk.isSyncFailing = true;
    assertThat(appendEntry(2)).isFalse();
    disk.isSyncFailing = false;
    reopenStorage(disk);
    assertThat(appendEntry(3)).isTrue();

    disk.dropPageCache();
    reopenStorage(disk);

    assertThat(storage.log().getLastLogIndex()).isEqualTo(3);
  }

  @Test
  void termThatARestartReadsAfterAFailedSyncSurvivesARemount() throws IOException {
    disk.isSyncFailing = true;
    assertThat(storage.terms().saveVote(4, TermFile.NO_VOTE)).isFalse();
    disk.isSyncFailing = false;
    reopenStorage(disk);

    disk.dropPageCache();
    reopenStorage(disk);

    assertThat(storage.terms().getTerm()).isEqualTo(4);
  }

  @Test
  void resumedDownloadRewritesTheBytesOfAFailedSync() throws Exception {
    byte[] state = new byte[3 << 20];
    new Random(1).nextBytes(state);
    SnapshotFile source =
        SnapshotFile.write(
            disk, directory.resolve("source"), createMeta(9), output -> output.write(state));
    disk.isSyncFailing = true;
    downloadSnapshot(source);
    disk.isSyncFailing = false;
    assertThat(disk.countUnwrittenBytes()).isPositive();

    downloadSnapshot(source);

    assertThat(storage.snapshots().getCurrent().checksum()).isEqualTo(source.checksum());
    assertThat(disk.countUnwrittenBytes()).isZero();
  }

  /** After the first chunk, the source answers only full windows, and in reverse order. */
  @Test
  @Timeout(30)
  void downloadKeepsAWindowOfChunksInFlight() throws Exception {
    byte[] state = new byte[5 << 20];
    new Random(1).nextBytes(state);
    SnapshotFile source =
        SnapshotFile.write(
            disk, directory.resolve("source"), createMeta(9), output -> output.write(state));
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(source.path()));
    List<Runnable> responses = new ArrayList<>();

    downloadSnapshot(
        source,
        (_, _, offset, maxBytes) -> {
          CompletableFuture<ByteBuffer> response = new CompletableFuture<>();
          responses.add(() -> response.complete(content.slice((int) offset, maxBytes)));
          if (offset == 0
              || offset + maxBytes == content.limit()
              || responses.size() * maxBytes == WINDOW_BYTES) {
            responses.reversed().forEach(Runnable::run);
            responses.clear();
          }
          return response;
        });

    assertThat(storage.snapshots().getCurrent().checksum()).isEqualTo(source.checksum());
  }

  @Test
  void resetThatCannotCreateItsSegmentKeepsTheReplica() throws IOException {
    AtomicBoolean isDiskFull = new AtomicBoolean();
    reopenStorage(new Disk(isDiskFull::get, _ -> {}));
    isDiskFull.set(true);
    assertThat(storage.log().reset(10)).isFalse();

    reopenStorage(disk);

    assertThat(storage.hasDamagedCopy()).isFalse();
    assertThat(storage.log().getLastLogIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartCompletesAnInterruptedReset(boolean isOldSegmentDeleted) throws IOException {
    storage.snapshots().saveSnapshot(createMeta(9), output -> output.write(1));
    Segment.createFile(disk, Path.of(resolveSegment(10) + ".reset"), 10);
    if (isOldSegmentDeleted) {
      Files.delete(resolveSegment(1));
    }

    reopenStorage(disk);

    assertThat(storage.terms().getTerm()).isEqualTo(3);
    assertThat(storage.log().getFirstLogIndex()).isEqualTo(10);
    assertThat(appendEntry(10)).isTrue();
  }

  @Test
  void compactedLogThatWasCopiedOverAnEmptyReplicaIsOpened() throws IOException {
    storage.snapshots().saveSnapshot(createMeta(9), output -> output.write(1));
    assertThat(storage.log().reset(10)).isTrue();
    assertThat(appendEntry(10)).isTrue();
    Segment.createFile(disk, resolveSegment(1), 1);

    reopenStorage(disk);

    assertThat(storage.hasDamagedCopy()).isFalse();
    assertThat(storage.log().getFirstLogIndex()).isEqualTo(10);
    assertThat(storage.log().getLastLogIndex()).isEqualTo(10);
  }

  @Test
  void emptyFirstSegmentIsDamageUnlessASnapshotCoversTheGap() throws IOException {
    assertThat(storage.log().reset(10)).isTrue();
    assertThat(appendEntry(10)).isTrue();
    Segment.createFile(disk, resolveSegment(1), 1);

    reopenStorage(disk);

    assertThat(storage.hasDamagedCopy()).isTrue();
  }

  @Test
  void secondDamageKeepsTheFirstDamagedCopy() throws IOException {
    for (String content : new String[] {"first", "second"}) {
      Files.writeString(directory.resolve("groups/4/term"), content);
      reopenStorage(disk);
    }

    assertThat(directory.resolve("damaged/4/term")).hasContent("first");
    assertThat(directory.resolve("damaged/4.2/term")).hasContent("second");
  }

  @Test
  void segmentWithArabicDigitsInItsNameIsOpened() throws IOException {
    assumeTrue(System.getProperty("sun.jnu.encoding").equals("UTF-8"));
    String name = String.format(Locale.forLanguageTag("ar-EG"), "%020d.segment", 1);
    assertThat(name).doesNotContain("0");
    Files.move(resolveSegment(1), resolveSegment(1).resolveSibling(name));

    reopenStorage(disk);

    assertThat(storage.log().getLastLogIndex()).isEqualTo(1);
  }

  private void downloadSnapshot(SnapshotFile source) throws IOException, InterruptedException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(source.path()));
    downloadSnapshot(
        source,
        (_, _, offset, maxBytes) ->
            CompletableFuture.completedFuture(content.slice((int) offset, maxBytes)));
  }

  private void downloadSnapshot(SnapshotFile source, SnapshotDownload.ChunkSource chunks)
      throws IOException, InterruptedException {
    SnapshotFile file =
        new SnapshotDownload(
                disk,
                storage.snapshots(),
                chunks,
                byteCount -> byteCount,
                () -> WINDOW_BYTES,
                new SnapshotDownload.Offer(
                    1, source.getIndex(), source.fileBytes(), source.checksum()))
            .fetchFile();
    if (file != null) {
      storage.snapshots().publishSnapshot(file);
    }
  }

  private Path resolveSegment(long firstIndex) {
    return Segment.resolveFile(directory.resolve("groups/4/log"), firstIndex);
  }

  private static SnapshotMeta createMeta(long index) {
    return SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(3).build();
  }

  private boolean appendEntry(long index) {
    return storage
        .log()
        .appendEntries(
            List.of(
                new LogRecord(index, 3, LogRecord.DATA, ByteBuffer.wrap(new byte[] {1, 2, 3}))));
  }

  private void reopenStorage(Disk nextDisk) throws IOException {
    storage.log().shutdown();
    storage = GroupStorage.open(nextDisk, directory, GROUP_ID, 1 << 20, true);
  }
}
