package dev.factd.server.backup;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.factd.core.backup.BackupAnalyzer;
import dev.factd.core.backup.InconsistentBackupException;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.root.RootBackup;
import dev.factd.core.wire.RootSnapshotHeader;
import dev.factd.raft.storage.DurableFiles;
import dev.factd.server.runtime.DataDirectory;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The files of one backup. docs/backup.md describes them. One thread uses an instance. */
public final class BackupDirectory {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final String MARKER_FILE = "in-progress";

  /** The captures do not fit together. New captures will probably do so. */
  public static final class CaptureConflictException extends IOException {
    private static final long serialVersionUID = 1;

    private CaptureConflictException(InconsistentBackupException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** The result of verification, with all that a restore needs besides the rows. */
  record Contents(
      Manifest manifest,
      RootSnapshotHeader rootHeader,
      LongSet danglingHashes,
      long highestVersion,
      BackupSummary summary) {
    void checkClock(Instant now) throws IOException {
      if (!now.isAfter(summary.creationTime())) {
        throw new IOException(
            "this host's clock (%s) is behind the backup (%s), so versions could repeat; set the clock"
                .formatted(now, summary.creationTime()));
      }
    }
  }

  private interface Decoder<T> {
    T decode(InputStream input) throws IOException;
  }

  private final Path path;

  public BackupDirectory(Path path) {
    this.path = path;
  }

  /** Throws unless this build reads {@code version}, which {@code source} has. */
  public static void checkFormatVersion(String source, int version) throws IOException {
    if (!DataDirectory.isReadableFormat(version)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s has format version %d, but this release reads versions 1 to %d",
              source,
              version,
              DataDirectory.FORMAT_VERSION));
    }
  }

  /**
   * Creates the directory, or checks that it is empty, and excludes every other backup from it
   * until the result is closed.
   */
  public Closeable createEmpty() throws IOException {
    Path marker = path.resolve(MARKER_FILE);
    try {
      if (!Files.exists(marker)) {
        DataDirectory.checkIsEmpty(path);
        DataDirectory.createPrivateDirectory(path);
      }
      Files.createFile(marker);
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          "another backup is writing %s, or was interrupted; use another directory".formatted(path),
          e);
    }
    // Another backup may have started and completed since the check.
    if (Files.exists(resolveRootFile())) {
      Files.delete(marker);
      throw new IOException(path + " exists and is not an empty directory");
    }
    return () -> Files.delete(marker);
  }

  /** Deletes the captures of a backup that has failed. */
  public void deleteCaptures() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "{root,shard-*}.zst")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  public Path resolveRootFile() {
    return path.resolve("root.zst");
  }

  public Path resolveShardFile(int shard) {
    return path.resolve("shard-" + shard + ".zst");
  }

  /** Syncs and verifies the downloaded captures, and only then writes the manifest. */
  public BackupSummary completeBackup(int shardCount, Instant creationTime, boolean wasSecured)
      throws IOException {
    Map<String, Manifest.FileDigest> files = new TreeMap<>();
    addFile(resolveRootFile(), files);
    for (int shard = 0; shard < shardCount; shard++) {
      addFile(resolveShardFile(shard), files);
    }
    Manifest manifest =
        new Manifest(DataDirectory.FORMAT_VERSION, creationTime.toEpochMilli(), wasSecured, files);
    try {
      BackupSummary summary = readContents(manifest, shardCount).summary();
      manifest.writeManifest(path);
      return summary;
    } catch (InconsistentBackupException e) {
      throw new CaptureConflictException(e);
    }
  }

  private static void addFile(Path file, Map<String, Manifest.FileDigest> files)
      throws IOException {
    DurableFiles.syncFile(file);
    files.put(file.getFileName().toString(), Manifest.FileDigest.computeDigest(file));
  }

  /** Checks the format version, checksums, completeness, consistency and the clock. */
  public BackupSummary verifyBackup(Instant now) throws IOException {
    Contents contents = readContents();
    contents.checkClock(now);
    return contents.summary();
  }

  Contents readContents() throws IOException {
    return readContents(Manifest.readManifest(path), Integer.MAX_VALUE);
  }

  private Contents readContents(Manifest manifest, int maxShardCount) throws IOException {
    RootBackup.Summary root = decodeFile(manifest, resolveRootFile(), RootBackup::readSummary);
    BackupAnalyzer analyzer = new BackupAnalyzer(root.header());
    analyzer.checkShardCount(maxShardCount);
    int shardCount = analyzer.getShardCount();
    long byteCount = Files.size(resolveRootFile());
    for (int shard = 0; shard < shardCount; shard++) {
      analyzer.addShard(shard, readShard(manifest, shard));
      byteCount += Files.size(resolveShardFile(shard));
    }
    LongSet danglingHashes = analyzer.findDanglingFacts();
    BackupSummary summary =
        new BackupSummary(
            Instant.ofEpochMilli(manifest.creationTimeMillis()),
            root.header().getRevision(),
            shardCount,
            root.evidenceCount(),
            analyzer.getFactCount(),
            danglingHashes.size(),
            analyzer.getSubscriptionNames(),
            byteCount);
    return new Contents(
        manifest, root.header(), danglingHashes, analyzer.getHighestVersion(), summary);
  }

  RootBackup readRoot(Manifest manifest) throws IOException {
    RootBackup root = decodeFile(manifest, resolveRootFile(), RootBackup::new);
    root.setDefaultCaptureTime(manifest.creationTimeMillis());
    return root;
  }

  ShardBackup readShard(Manifest manifest, int shard) throws IOException {
    return decodeFile(manifest, resolveShardFile(shard), ShardBackup::new);
  }

  private static <T> T decodeFile(Manifest manifest, Path file, Decoder<T> decoder)
      throws IOException {
    manifest.verifyFile(file);
    try (InputStream input =
        new BufferedInputStream(
            new ZstdInputStreamNoFinalizer(Files.newInputStream(file)), BUFFER_BYTES)) {
      T decoded = decoder.decode(input);
      // Reading to the end also verifies the checksum that the node computed.
      if (input.read() >= 0) {
        throw new IOException(file + " is damaged: bytes follow the captured state");
      }
      return decoded;
    } catch (ZstdIOException | EOFException | RuntimeException e) {
      throw new IOException(file + " is damaged: " + e, e);
    }
  }
}
