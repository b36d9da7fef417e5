package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is unreadable or fails its checksum, or a part of it is missing. */
public final class DamagedDataException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedDataException(Path path, String problem) {
    super(path + " is damaged: " + problem);
  }
}
