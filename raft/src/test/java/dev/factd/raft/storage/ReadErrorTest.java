package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadErrorTest {
  /** A read of a directory fails as one of a bad sector does: with an error that names no file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithAnUnreadableFileIsSetAside(boolean isTermFile, @TempDir Path directory)
      throws IOException {
    GroupStorage.createFromSnapshot(
        directory,
        1,
        new Members(List.of(0, 1, 2), List.of()),
        new LogPosition(1, 1),
        output -> output.write(1));
    Path file =
        isTermFile
            ? directory.resolve("groups/1/term")
            : GroupStorage.findSnapshot(directory, 1).path();
    Files.delete(file);
    Files.createDirectory(file);

    IOException error =
        catchIOException(
            () ->
                GroupStorage.open(
                        new Disk(() -> false, _ -> {}), directory, 1, Long.MAX_VALUE, true)
                    .log()
                    .shutdown());

    assertThat(error).isNull();
    assertThat(directory.resolve("damaged/1")).isDirectory();
  }
}
