package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  private static final int FILE_BYTES = 10 << 20;

  @TempDir Path directory;

  @Test
  void unlinkedFileIsReadableUntilItsBlocksAreFreed() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[FILE_BYTES]);
    try (FileChannel reader = FileChannel.open(file)) {
      Disk.Operation freeBlocks = Disk.unlinkFile(file);
      assertThat(file).doesNotExist();
      assertThat(reader.size()).isEqualTo(FILE_BYTES);

      freeBlocks.run();

      assertThat(reader.size()).isLessThan(FILE_BYTES / 2);
    }
  }

  @Test
  void hardLinkKeepsItsContent() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[FILE_BYTES]);
    Path link = Files.createLink(directory.resolve("link"), file);

    Disk.unlinkFile(file).run();

    assertThat(link).hasSize(FILE_BYTES);
  }

  @Test
  void unfinishedOperationIsReportedWithItsAge() throws IOException {
    DiskOperations.runTimed(
        () -> {
          long startNanos = System.nanoTime();
          long elapsedNanos = 0;
          while (elapsedNanos < 1_000_000) {
            elapsedNanos = System.nanoTime() - startNanos;
          }
          assertThat(DiskOperations.getWaitNanos()).isGreaterThanOrEqualTo(elapsedNanos);
        });
  }
}
