package dev.factd.raft.storage;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.stored.SnapshotMeta;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verified files of one replica. docs/storage.md describes them.
 *
 * @param hasDamagedCopy whether {@code damaged/} holds files of the group, which is then not new
 */
public record GroupStorage(
    TermFile terms, SnapshotDirectory snapshots, SegmentLog log, boolean hasDamagedCopy) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupStorage.class);
  private static final Pattern DIGIT_PATTERN = Pattern.compile("\\p{Nd}");
  private static final String REVERT_MARKER_NAME = "reverted";

  /**
   * Opens or creates the files of a group.
   *
   * @param isReplaceable whether other replicas can replace damaged data; it is then moved to
   *     {@code damaged/} and the storage starts empty
   */
  public static GroupStorage open(
      Disk disk, Path dataDirectory, int groupId, long segmentBytes, boolean isReplaceable)
      throws IOException {
    Path directory = prepareDirectory(dataDirectory, groupId);
    try {
      return openVerified(
          disk, directory, segmentBytes, !listDamagedCopies(dataDirectory, groupId).isEmpty());
    } catch (DamagedDataException e) {
      if (!isReplaceable) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "%s. Group %d has no other replica to recover from, or this start has a recovery flag; restore %s from a backup%s",
                e.getMessage(),
                groupId,
                dataDirectory,
                groupId == 0
                    ? ""
                    : ". --accept-loss sets the files of shard " + (groupId - 1) + " aside"),
            e);
      }
      Path target = moveGroup(dataDirectory, groupId, "damaged");
      LOG.warn("{}. Moved it to {}; group {} rejoins empty", e.getMessage(), target, groupId);
      return openVerified(disk, directory, segmentBytes, true);
    }
  }

  /**
   * Creates the files of a replica whose log ends at {@code position}, with {@code state} as its
   * snapshot. Every member must get the same arguments.
   */
  public static void createFromSnapshot(
      Path dataDirectory,
      int groupId,
      Members members,
      LogPosition position,
      SnapshotFile.StateWriter state)
      throws IOException {
    SnapshotMeta meta =
        StoredMembers.encodeSnapshotMeta(position, new Membership(members, List.of()));
    List<Throwable> errors = new ArrayList<>();
    GroupStorage storage =
        open(new Disk(() -> false, errors::add), dataDirectory, groupId, Long.MAX_VALUE, false);
    try {
      storage.terms.saveVote(position.term(), TermFile.NO_VOTE);
      storage.snapshots.saveSnapshot(meta, state);
      storage.log.reset(position.index() + 1);
    } finally {
      storage.log.shutdown();
    }
    if (!errors.isEmpty()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot write group %d in %s: %s",
              groupId,
              dataDirectory,
              errors.getFirst()),
          errors.getFirst());
    }
  }

  /**
   * Moves the files of a closed replica, if it has any, to a new directory in {@code orphaned}.
   * Unlike one in {@code damaged}, it does not prevent the founding of the group.
   */
  public static void quarantineGroup(Path dataDirectory, int groupId) throws IOException {
    Path target = moveGroup(dataDirectory, groupId, "orphaned");
    if (Files.exists(target)) {
      LOG.warn(
          "The recovered layout lacks this replica of group {}. Moved it to {}", groupId, target);
    }
  }

  /**
   * Makes every replica count as damaged when it is next opened. A leader that was reverted to a
   * snapshot of its memory may have written other entries with the index and term of its lost ones,
   * and Raft would take those for equal.
   */
  public static void markReverted(Path dataDirectory) throws IOException {
    for (int groupId : listGroupIds(dataDirectory)) {
      Path directory = resolveGroup(dataDirectory, "groups", groupId);
      try {
        DurableFiles.replaceFile(directory.resolve(REVERT_MARKER_NAME), new byte[0]);
      } catch (NoSuchFileException _) {
        // The replica has been deleted meanwhile.
      }
    }
  }

  /** Returns whether a closed replica has an entry or a snapshot, and no damaged file. */
  public static boolean hasIntactLog(Path dataDirectory, int groupId) throws IOException {
    if (!listGroupIds(dataDirectory).contains(groupId)) {
      return false;
    }
    try {
      GroupStorage storage =
          openVerified(
              new Disk(() -> false, _ -> {}),
              prepareDirectory(dataDirectory, groupId),
              Long.MAX_VALUE,
              false);
      boolean hasEntry =
          storage.log.getLastLogIndex() > 0 || storage.snapshots.getCurrent() != null;
      storage.log.shutdown();
      return hasEntry;
    } catch (DamagedDataException _) {
      return false;
    }
  }

  /** Verifies and returns the newest snapshot of a closed replica, without changing any file. */
  public static @Nullable SnapshotFile findSnapshot(Path dataDirectory, int groupId)
      throws IOException {
    Path directory = resolveGroup(dataDirectory, "groups", groupId).resolve("snapshot");
    return Files.exists(directory) ? SnapshotDirectory.verifyNewestFile(directory) : null;
  }

  /** Returns whether {@link #quarantineGroup} has ever moved files of the group. */
  public static boolean hasQuarantinedCopy(Path dataDirectory, int groupId) {
    return Files.exists(resolveGroup(dataDirectory, "orphaned", groupId));
  }

  /** Returns the ids of the groups in the {@code groups} subdirectory of {@code dataDirectory}. */
  public static List<Integer> listGroupIds(Path dataDirectory) throws IOException {
    Path directory = dataDirectory.resolve("groups");
    if (!Files.exists(directory)) {
      return List.of();
    }
    return Disk.listFiles(directory, "\\d{1,9}").stream()
        .map(path -> Integer.valueOf(path.toFile().getName()))
        .toList();
  }

  private static Path moveGroup(Path dataDirectory, int groupId, String parentName)
      throws IOException {
    Path directory = resolveGroup(dataDirectory, "groups", groupId);
    Path firstTarget = resolveGroup(dataDirectory, parentName, groupId);
    Path target = firstTarget;
    for (int copyNumber = 2; Files.exists(target); copyNumber++) {
      target = Path.of(firstTarget + "." + copyNumber);
    }
    if (Files.exists(directory)) {
      moveDirectory(directory, target);
    }
    return target;
  }

  /** Deletes the files of a closed replica. A crash leaves all of them or none. */
  public static void delete(Path dataDirectory, int groupId) throws IOException {
    Path directory = resolveGroup(dataDirectory, "groups", groupId);
    Path target = resolveGroup(dataDirectory, "deleted", groupId);
    FileUtils.deleteDirectory(target.toFile());
    if (Files.exists(directory)) {
      moveDirectory(directory, target);
      FileUtils.deleteDirectory(target.toFile());
    }
  }

  private static Path prepareDirectory(Path dataDirectory, int groupId) throws IOException {
    Path directory = resolveGroup(dataDirectory, "groups", groupId);
    Disk.createDirectoriesDurably(directory);
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        FileFormat.rejectNewerVersion(file);
      }
    }
    normalizeFileNames(directory);
    return directory;
  }

  /** Release 0.3.0 wrote the digits of the default locale into file names. */
  private static void normalizeFileNames(Path directory) throws IOException {
    for (File file : FileUtils.listFiles(directory.toFile(), null, true)) {
      String name =
          DIGIT_PATTERN
              .matcher(file.getName())
              .replaceAll(digit -> Integer.valueOf(digit.group()).toString());
      if (!name.equals(file.getName())) {
        Files.move(file.toPath(), file.toPath().resolveSibling(name));
      }
    }
  }

  private static List<Path> listDamagedCopies(Path dataDirectory, int groupId) throws IOException {
    Path parent = dataDirectory.resolve("damaged");
    return Files.exists(parent) ? Disk.listFiles(parent, groupId + "(\\.\\d+)?") : List.of();
  }

  private static GroupStorage openVerified(
      Disk disk, Path directory, long segmentBytes, boolean hasDamagedCopy) throws IOException {
    if (Files.exists(directory.resolve(REVERT_MARKER_NAME))) {
      throw new DamagedDataException(
          directory,
          "its process was reverted to a snapshot of its memory, as the file '"
              + REVERT_MARKER_NAME
              + "' records");
    }
    TermFile terms = new TermFile(disk, directory.resolve("term"));
    SnapshotDirectory snapshots = new SnapshotDirectory(disk, directory.resolve("snapshot"));
    Path logDirectory = directory.resolve("log");
    Disk.createDirectoriesDurably(logDirectory);
    // The previous process may have stopped between a rename and the sync of its directory.
    for (Path path : List.of(directory, logDirectory, directory.resolve("snapshot"))) {
      DurableFiles.syncFile(path);
    }
    if (terms.getTerm() > 0 && !SegmentLog.hasSegment(logDirectory)) {
      throw new DamagedDataException(logDirectory, "it has no segment");
    }
    SegmentLog log = new SegmentLog(disk, logDirectory, segmentBytes);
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
    return new GroupStorage(terms, snapshots, log, hasDamagedCopy);
  }

  private static void moveDirectory(Path source, Path target) throws IOException {
    Disk.createDirectoriesDurably(target.resolve("..").normalize());
    DurableFiles.renameFile(source, target);
  }

  static Path resolveGroup(Path dataDirectory, String parentName, int groupId) {
    return dataDirectory.resolve(parentName).resolve(Integer.toString(groupId));
  }
}
