package dev.factd.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file with the recovery flag of the previous start. Without it, a supervisor that repeats the
 * command line would apply the flag again in a later outage.
 */
public final class RecoveryMarker {
  private final Path file;
  private final String flag;

  /** {@code flag} is this start's recovery flag with its value, or an empty string. */
  public RecoveryMarker(Path dataDirectory, String flag) {
    file = dataDirectory.resolve("recovery-flag");
    this.flag = flag;
  }

  public void checkIsNotRepeated() throws IOException {
    if (!flag.isEmpty() && Files.exists(file) && Files.readString(file).equals(flag)) {
      throw new IOException(
          "%s is for one start, and the previous start had it too. Start without it, or delete %s to apply it again"
              .formatted(flag, file));
    }
  }

  /** Call it once the ports are bound, so that a start that failed can be repeated. */
  public void recordStart() throws IOException {
    if (flag.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      DurableFiles.replaceFile(file, flag.getBytes(UTF_8));
    }
  }
}
