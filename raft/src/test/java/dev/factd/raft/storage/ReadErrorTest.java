package dev.factd.raft.storage;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.testsupport.OpenBugException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadErrorTest {
  /** A read of a directory fails as one of a bad sector does: with an error that names no file. */
  @Test
  @ExpectedToFail(
      value = "only wrong bytes count as damage",
      withExceptions = OpenBugException.class)
  void replicaWithAnUnreadableSnapshotIsSetAside(@TempDir Path directory) throws IOException {
    GroupStorage.createFromSnapshot(
        directory,
        1,
        new Members(List.of(0, 1, 2), List.of()),
        new LogPosition(1, 1),
        output -> output.write(1));
    Path snapshot = GroupStorage.findSnapshot(directory, 1).path();
    Files.delete(snapshot);
    Files.createDirectory(snapshot);

    IOException error =
        catchIOException(
            () ->
                GroupStorage.open(
                        new Disk(() -> false, _ -> {}), directory, 1, Long.MAX_VALUE, true)
                    .log()
                    .shutdown());

    assertBugIsFixed(() -> assertThat(error).isNull());
    assertThat(directory.resolve("damaged/1")).isDirectory();
  }
}
