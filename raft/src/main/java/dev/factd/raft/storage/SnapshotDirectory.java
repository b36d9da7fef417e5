package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.READ;

import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds the current snapshot, and older ones while they are being sent. Thread-safe. */
public final class SnapshotDirectory {
  private static final String SNAPSHOT_PATTERN = "\\d{20}\\.snapshot";
  private static final String DOWNLOAD_SUFFIX = ".download";

  private final Disk disk;
  private final Path directory;

  /** One element for each transfer in progress. Guarded by this. */
  private final List<Path> pinnedFiles = new ArrayList<>();

  private volatile @Nullable SnapshotFile current;

  /** Opens or creates {@code directory}, and verifies its newest snapshot. */
  SnapshotDirectory(Disk disk, Path directory) throws IOException {
    this.disk = disk;
    this.directory = directory;
    Disk.createDirectoriesDurably(directory);
    current = verifyNewestFile(directory);
  }

  static @Nullable SnapshotFile verifyNewestFile(Path directory) throws IOException {
    List<Path> files = Disk.listFiles(directory, SNAPSHOT_PATTERN);
    return files.isEmpty() ? null : SnapshotFile.verify(files.getLast());
  }

  public @Nullable SnapshotFile getCurrent() {
    return current;
  }

  /** Writes {@code state} and makes it the current snapshot. */
  public void saveSnapshot(SnapshotMeta meta, SnapshotFile.StateWriter state) throws IOException {
    Path path = directory.resolve("snapshot" + DurableFiles.TEMPORARY_SUFFIX);
    publishSnapshot(SnapshotFile.write(disk, path, meta, state));
  }

  /** Returns up to {@code maxBytes} of a snapshot file, or null if it has been deleted. */
  public @Nullable ByteBuffer readChunk(long index, long offset, int maxBytes) throws IOException {
    Path path = resolveSnapshot(index);
    try (FileChannel channel = FileChannel.open(path, READ)) {
      return Disk.readFully(
          path, channel, offset, Math.clamp(channel.size() - offset, 0, maxBytes));
    } catch (NoSuchFileException | DamagedDataException _) {
      // A deleted file shrinks while it is open.
      return null;
    }
  }

  /** Reads all of the current snapshot, and returns whether it fails its checksum or is missing. */
  public boolean isCurrentDamaged() throws IOException {
    SnapshotFile file = current;
    try {
      return file != null && SnapshotFile.verify(file.path()).checksum() != file.checksum();
    } catch (DamagedDataException | NoSuchFileException _) {
      // A newer snapshot may have replaced the file meanwhile.
      return Objects.equals(file, current);
    }
  }

  /** Returns the file for a download, and deletes those of other downloads. */
  Path prepareDownload(long index, int checksum) throws IOException {
    Path path =
        directory.resolve(
            String.format(Locale.ROOT, "%020d-%08x%s", index, checksum, DOWNLOAD_SUFFIX));
    for (Path download : listDownloads()) {
      if (!download.equals(path)) {
        Files.delete(download);
      }
    }
    return path;
  }

  /** Renames a complete, durable file to its final name, and deletes what it supersedes. */
  public void publishSnapshot(SnapshotFile file) throws IOException {
    Path path = resolveSnapshot(file.getIndex());
    DurableFiles.renameFile(file.path(), path);
    current =
        new SnapshotFile(path, file.meta(), file.fileBytes(), file.rawBytes(), file.checksum());
    for (Path supersededFile : listSupersededFiles(path)) {
      Disk.unlinkFile(supersededFile).run();
    }
  }

  /** Keeps {@code file} until the first snapshot after the matching {@link #unpinFile}. */
  public synchronized void pinFile(SnapshotFile file) {
    pinnedFiles.add(file.path());
  }

  public synchronized void unpinFile(SnapshotFile file) {
    pinnedFiles.remove(file.path());
  }

  private synchronized List<Path> listSupersededFiles(Path currentPath) throws IOException {
    List<Path> files = new ArrayList<>(Disk.listFiles(directory, SNAPSHOT_PATTERN));
    files.remove(currentPath);
    files.removeAll(pinnedFiles);
    files.addAll(listDownloads());
    return files;
  }

  private List<Path> listDownloads() throws IOException {
    return Disk.listFiles(directory, ".*\\" + DOWNLOAD_SUFFIX);
  }

  private Path resolveSnapshot(long index) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.snapshot", index));
  }
}
