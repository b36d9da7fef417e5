package dev.factd.core.backup;

import java.io.IOException;

/** The captures of a backup are readable, but do not form a state that is safe to restore. */
public final class InconsistentBackupException extends IOException {
  private static final long serialVersionUID = 1;

  InconsistentBackupException(int shard, String problem) {
    super("the backup is inconsistent: shard " + shard + " " + problem);
  }
}
