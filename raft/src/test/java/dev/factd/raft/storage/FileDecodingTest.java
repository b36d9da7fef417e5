package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.commons.io.FileUtils;

class FileDecodingTest {
  private final Disk disk =
      new Disk(
          () -> false,
          error -> {
            throw new AssertionError(error);
          });
  private Path directory;
  private Path file;

  @BeforeTry
  void createDirectory() throws IOException {
    directory = Files.createTempDirectory("factd-file");
    file = directory.resolve("file");
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  @Property(seed = "1", tries = 200)
  void snapshotIsReadBackUnlessDamaged(
      @ForAll byte[] state, @ForAll @Positive long index, @ForAll Random random)
      throws IOException {
    SnapshotMeta meta =
        SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build();
    SnapshotFile written = SnapshotFile.write(disk, file, meta, output -> output.write(state));
    assertThat(SnapshotFile.verify(file)).isEqualTo(written);
    assertThat(written.rawBytes()).isEqualTo(state.length);
    try (InputStream input = written.openState()) {
      assertThat(input.readAllBytes()).isEqualTo(state);
    }
    damageFile(random);
    assertThatThrownBy(() -> SnapshotFile.verify(file)).isInstanceOf(DamagedDataException.class);
  }

  @Property(seed = "1", tries = 200)
  void termIsReadBackUnlessDamaged(
      @ForAll @Positive long term, @ForAll @IntRange(min = -1) int votedFor, @ForAll Random random)
      throws IOException {
    new TermFile(disk, file).saveVote(term, votedFor);
    TermFile storage = new TermFile(disk, file);
    assertThat(storage.getTerm()).isEqualTo(term);
    assertThat(storage.getVotedFor()).isEqualTo(votedFor);
    damageFile(random);
    assertThatThrownBy(() -> new TermFile(disk, file)).isInstanceOf(DamagedDataException.class);
  }

  @Property(seed = "1", tries = 200)
  void arbitraryBytesAreReportedAsDamage(@ForAll byte[] content) throws IOException {
    Files.write(file, content);
    assertThatThrownBy(() -> SnapshotFile.verify(file)).isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> new TermFile(disk, file)).isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> Segment.open(disk, file, index -> {}))
        .isInstanceOf(DamagedDataException.class);
  }

  /** Changes one byte, or truncates the file. */
  private void damageFile(Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = random.nextInt(content.length);
    content[offset] ^= (byte) random.nextInt(1, 256);
    Files.write(file, random.nextBoolean() ? content : Arrays.copyOf(content, offset));
  }
}
