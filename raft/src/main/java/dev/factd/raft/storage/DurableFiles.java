package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;

/** Replaces files so that a reader, or a start after a power loss, finds the old or the new one. */
public final class DurableFiles {
  public static final String PRIVATE_MODE = "rw-------";
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private static volatile Duration injectedSyncDelay = Duration.ZERO;

  private DurableFiles() {}

  /** Fault injection: delays every later sync of this process. */
  public static void injectSyncDelay(Duration delay) {
    injectedSyncDelay = delay;
  }

  /** The new file has {@link #PRIVATE_MODE}. */
  public static void replaceFile(Path file, byte[] contents) throws IOException {
    replaceFile(file, contents, PRIVATE_MODE);
  }

  /** {@code mode} has the form of {@link #PRIVATE_MODE}. One caller at a time replaces a file. */
  public static void replaceFile(Path file, byte[] contents, String mode) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    Files.deleteIfExists(temporaryFile);
    Files.createFile(
        temporaryFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(PRIVATE_MODE)));
    Files.write(temporaryFile, contents);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(mode));
    renameFile(temporaryFile, file);
  }

  /** Syncs {@code source}, renames it to {@code target}, and syncs the directory of that. */
  public static void renameFile(Path source, Path target) throws IOException {
    syncFile(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  static void syncParent(Path file) throws IOException {
    syncFile(file.resolveSibling("."));
  }

  /** {@code file} may be a directory. */
  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      syncChannel(channel, true);
    }
  }

  static void syncChannel(FileChannel channel, boolean includesMetadata) throws IOException {
    DiskOperations.runTimed(
        () -> {
          if (injectedSyncDelay.isPositive()) {
            try {
              Thread.sleep(injectedSyncDelay);
            } catch (InterruptedException _) {
              Thread.currentThread().interrupt();
            }
          }
          channel.force(includesMetadata);
        });
  }
}
