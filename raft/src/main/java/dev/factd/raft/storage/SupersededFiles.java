package dev.factd.raft.storage;

import dev.factd.consensus.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of a replica in {@code orphaned/} before the leader of a recovery overwrites
 * them. They may be the last copy of acknowledged writes.
 */
public final class SupersededFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SupersededFiles.class);

  private final Path dataDirectory;
  private final int groupId;
  private final SnapshotDirectory snapshots;

  public SupersededFiles(Path dataDirectory, int groupId, SnapshotDirectory snapshots) {
    this.dataDirectory = dataDirectory;
    this.groupId = groupId;
    this.snapshots = snapshots;
  }

  /**
   * Copies the open replica durably, unless a copy that ends at {@code lastEntry} exists. A
   * snapshot and a compaction may run meanwhile.
   */
  public void saveCopy(LogPosition lastEntry) throws IOException {
    Path target =
        Path.of(
            GroupStorage.resolveGroup(dataDirectory, "orphaned", groupId)
                + "-term-"
                + lastEntry.term()
                + "-index-"
                + lastEntry.index());
    if (Files.exists(target)) {
      return;
    }
    Path source = GroupStorage.resolveGroup(dataDirectory, "groups", groupId);
    Path copy = Path.of(target + DurableFiles.TEMPORARY_SUFFIX);
    FileUtils.deleteDirectory(copy.toFile());
    Disk.createDirectoriesDurably(copy.resolve("log"));
    Disk.createDirectoriesDurably(copy.resolve("snapshot"));
    copyFile(source.resolve("term"), copy);
    copyLog(source.resolve("log"), copy.resolve("log"));
    linkSnapshot(copy.resolve("snapshot"));
    DurableFiles.renameFile(copy, target);
    LOG.warn(
        "A recovery replaces the log of group {}, which may have acknowledged writes that the recovery has lost. Kept a copy in {}",
        groupId,
        target);
  }

  /** Segments change in place, so they cannot be linked. */
  private static void copyLog(Path sourceDirectory, Path targetDirectory) throws IOException {
    try {
      for (Path segment : Disk.listFiles(sourceDirectory, Segment.NAME_PATTERN).reversed()) {
        copyFile(segment, targetDirectory);
      }
    } catch (NoSuchFileException _) {
      // A compaction has deleted the older segments, which the snapshot covers.
    }
  }

  private void linkSnapshot(Path targetDirectory) throws IOException {
    SnapshotFile snapshot = snapshots.getCurrent();
    if (snapshot == null) {
      return;
    }
    try {
      Files.createLink(targetDirectory.resolve(snapshot.path().getFileName()), snapshot.path());
      DurableFiles.syncFile(targetDirectory);
    } catch (NoSuchFileException e) {
      if (Objects.equals(snapshot, snapshots.getCurrent())) {
        throw e;
      }
      linkSnapshot(targetDirectory);
    }
  }

  private static void copyFile(Path file, Path targetDirectory) throws IOException {
    DurableFiles.syncFile(Files.copy(file, targetDirectory.resolve(file.getFileName())));
    DurableFiles.syncFile(targetDirectory);
  }
}
