package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The verified files of one replica. docs/storage.md describes them. */
public record GroupStorage(TermStorage terms, SnapshotDirectory snapshots, SegmentLogStorage log) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);

  /**
   * Opens or creates the files of a group.
   *
   * @param isReplaceable whether other replicas can replace damaged data; it is then moved to
   *     {@code damaged/<group id>} and the storage starts empty
   */
  public static GroupStorage open(
      Disk disk, Path dataDirectory, int groupId, long segmentBytes, boolean isReplaceable)
      throws IOException {
    Path directory = resolveGroup(dataDirectory, "groups", groupId);
    Disk.createDirectoriesDurably(directory);
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        FileFormat.rejectNewerVersion(file);
      }
    }
    try {
      return openVerified(disk, directory, segmentBytes);
    } catch (DamagedDataException e) {
      if (!isReplaceable) {
        throw new IOException(
            "%s. Group %d has no other replica to recover from; restore %s from a backup"
                .formatted(e.getMessage(), groupId, dataDirectory),
            e);
      }
      Path target = moveGroup(dataDirectory, "damaged", groupId);
      LOG.warn("{}. Moved it to {}; group {} rejoins empty", e.getMessage(), target, groupId);
      return openVerified(disk, directory, segmentBytes);
    }
  }

  /** Deletes the files of a closed replica. A crash leaves all of them or none. */
  public static void delete(Path dataDirectory, int groupId) throws IOException {
    if (Files.exists(resolveGroup(dataDirectory, "groups", groupId))) {
      FileUtils.deleteDirectory(moveGroup(dataDirectory, "deleted", groupId).toFile());
    }
  }

  private static GroupStorage openVerified(Disk disk, Path directory, long segmentBytes)
      throws IOException {
    TermStorage terms = new TermStorage(disk, directory.resolve("term"));
    SnapshotDirectory snapshots = new SnapshotDirectory(disk, directory.resolve("snapshot"));
    Path logDirectory = directory.resolve("log");
    Disk.createDirectoriesDurably(logDirectory);
    if (terms.getTerm() > 0 && Disk.listFiles(logDirectory, Segment.NAME_PATTERN).isEmpty()) {
      throw new DamagedDataException(logDirectory, "it has no segment");
    }
    SegmentLogStorage log = new SegmentLogStorage(disk, logDirectory, segmentBytes);
    SnapshotFile snapshot = snapshots.getCurrent();
    long snapshotIndex = snapshot == null ? 0 : snapshot.getIndex();
    if (log.getFirstLogIndex() > snapshotIndex + 1) {
      log.shutdown();
      throw new DamagedDataException(
          directory, "no snapshot covers the entries before " + log.getFirstLogIndex());
    }
    if (terms.getTerm() == 0 && log.getLastLogIndex() + snapshotIndex > 0) {
      log.shutdown();
      throw new DamagedDataException(directory, "the term file is missing");
    }
    return new GroupStorage(terms, snapshots, log);
  }

  private static Path moveGroup(Path dataDirectory, String parentName, int groupId)
      throws IOException {
    Path target = resolveGroup(dataDirectory, parentName, groupId);
    FileUtils.deleteDirectory(target.toFile());
    Disk.createDirectoriesDurably(dataDirectory.resolve(parentName));
    Disk.moveDurably(resolveGroup(dataDirectory, "groups", groupId), target);
    return target;
  }

  private static Path resolveGroup(Path dataDirectory, String parentName, int groupId) {
    return dataDirectory.resolve(parentName).resolve(Integer.toString(groupId));
  }
}
