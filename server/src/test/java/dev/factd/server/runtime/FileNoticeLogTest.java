package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NoticeLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FileNoticeLogTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 0", "100, 0", "100000, 0", "100, 1000"})
  void behavesLikeASortedMap(int segmentBytes, int bufferBytes) {
    Random random = new Random(segmentBytes);
    NoticeLog log =
        new BufferedNoticeLog(
            new FileNoticeLog(directory, "notices", segmentBytes),
            bufferBytes,
            new AtomicLong(Long.MAX_VALUE));
    TreeMap<Long, byte[]> model = new TreeMap<>();
    long lastVersion = 0;
    for (int step = 0; step < 5_000; step++) {
      long version = lastVersion + 2 - random.nextInt(60);
      if (random.nextInt(5) == 0) {
        log.trimThrough(version);
        model.headMap(version, true).clear();
      } else {
        byte[] chunk = new byte[random.nextInt(40)];
        random.nextBytes(chunk);
        lastVersion += 1 + random.nextInt(3);
        log.appendChunk(lastVersion, chunk);
        model.put(lastVersion, chunk);
      }
      long readVersion = lastVersion + 2 - random.nextInt(80);
      Map.Entry<Long, byte[]> expected = model.higherEntry(readVersion);
      assertThat(log.readChunkAfter(readVersion))
          .isEqualTo(expected == null ? null : expected.getValue());
      assertThat(log.getByteCount())
          .isEqualTo(model.values().stream().mapToLong(chunk -> chunk.length).sum());
    }
    log.trimThrough(lastVersion);
    assertThat(directory.toFile().list()).hasSize(1);
    log.destroy();
    assertThat(directory).isEmptyDirectory();
    assertThat(log.readChunkAfter(0)).isNull();
  }

  @Test
  void chunksThatAreTrimmedPromptlyCreateNoFile() {
    NoticeLog log =
        new BufferedNoticeLog(
            new FileNoticeLog(directory, "notices", 100), 1000, new AtomicLong(1000));
    for (long version = 1; version < 100; version++) {
      log.appendChunk(version, new byte[100]);
      log.trimThrough(version - 3);
    }
    assertThat(log.getByteCount()).isEqualTo(300);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void logsOfANodeShareOneBufferLimit() {
    AtomicLong freeBytes = new AtomicLong(1000);
    NoticeLog first =
        new BufferedNoticeLog(new FileNoticeLog(directory, "first", 100), 1000, freeBytes);
    NoticeLog second =
        new BufferedNoticeLog(new FileNoticeLog(directory, "second", 100), 1000, freeBytes);
    first.appendChunk(1, new byte[600]);
    assertThat(directory).isEmptyDirectory();

    second.appendChunk(1, new byte[600]);

    assertThat(directory).isNotEmptyDirectory();
    assertThat(second.readChunkAfter(0)).hasSize(600);
    first.destroy();
    second.destroy();
    assertThat(freeBytes).hasValue(1000);
  }

  @Test
  void detectsACorruptChunk() throws IOException {
    FileNoticeLog log = new FileNoticeLog(directory, "notices", 100);
    log.appendChunk(1, new byte[] {1, 2, 3});
    Files.write(directory.resolve("notices-0"), new byte[] {1, 2, 4});
    assertThatThrownBy(() -> log.readChunkAfter(0))
        .hasRootCauseMessage("checksum mismatch at offset 0");
    log.destroy();
  }
}
