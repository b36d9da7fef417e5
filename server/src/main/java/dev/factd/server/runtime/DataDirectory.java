package dev.factd.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/** A node's data directory, locked against other processes until it is closed. */
public final class DataDirectory implements Closeable {
  /** Covers every file in the directory, including log entries and snapshots. */
  public static final int FORMAT_VERSION = 4;

  private static final String IDENTITY_FILE = "node.properties";

  private static final String SECURED_FILE = "secured";
  private static final String LOCK_FILE = "lock";
  private static final Set<String> NAMES_IN_EMPTY_DIRECTORY =
      Set.of(LOCK_FILE, IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX, "lost+found");

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Creates the directory or checks that it belongs to this node, and clears its scratch files. */
  public static DataDirectory open(Path directory, int nodeId, String clusterId)
      throws IOException {
    Path path = directory.toAbsolutePath().normalize();
    checkHasNoForeignFiles(path);
    createPrivateDirectory(path);
    DataDirectory result =
        new DataDirectory(path, FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE));
    try {
      result.initialize(nodeId, clusterId);
    } catch (IOException e) {
      result.close();
      throw e;
    }
    return result;
  }

  /** Returns whether this release reads data directories and backups of {@code formatVersion}. */
  public static boolean isReadableFormat(int formatVersion) {
    return formatVersion >= 1 && formatVersion <= FORMAT_VERSION;
  }

  /** Returns whether a node or a restore has written an identity to {@code path}. */
  public static boolean isInitialized(Path path) {
    return Files.exists(path.resolve(IDENTITY_FILE));
  }

  /** Creates {@code path} unless it exists, and gives access to its owner only. */
  public static void createPrivateDirectory(Path path) throws IOException {
    Files.createDirectories(path);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
  }

  /** Records that the data in {@code path} has been served only with TLS and tokens. */
  public static void markSecured(Path path) throws IOException {
    Files.write(path.resolve(SECURED_FILE), new byte[0]);
    DurableFiles.syncFile(path);
  }

  /** Keeps a forgotten option from opening secured data to every local user. */
  public void checkIsNotSecured() throws IOException {
    if (Files.exists(path.resolve(SECURED_FILE))) {
      throw new IOException(
          "data directory %s belongs to a cluster with TLS and tokens; pass --security-directory or --insecure"
              .formatted(path));
    }
  }

  /** Throws unless {@code path} is missing or an empty directory. */
  public static void checkIsEmpty(Path path) throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    if (!Files.isDirectory(path)
        || !listFiles(path).stream().allMatch(file -> file.endsWith("lost+found"))) {
      throw new IOException(path + " exists and is not an empty directory");
    }
  }

  public Path getPath() {
    return path;
  }

  /** Returns the directory for files that a restart discards. */
  public Path getScratchDirectory() {
    return path.resolve("scratch");
  }

  private void initialize(int nodeId, String clusterId) throws IOException {
    if (lockChannel.tryLock() == null) {
      throw new IOException("data directory " + path + " is locked by another process");
    }
    if (!isInitialized(path)) {
      writeIdentity(path, nodeId, clusterId);
    }
    Properties identity = new Properties();
    try {
      ByteBuffer contents = ByteBuffer.wrap(Disk.readFile(path.resolve(IDENTITY_FILE)));
      identity.load(
          new StringReader(StandardCharsets.UTF_8.newDecoder().decode(contents).toString()));
    } catch (CharacterCodingException | IllegalArgumentException e) {
      throw new IOException(path.resolve(IDENTITY_FILE) + " is damaged: " + e, e);
    }
    String version = identity.getProperty("format-version");
    if (version == null
        || !version.matches("\\d{1,9}")
        || !isReadableFormat(Integer.parseInt(version))) {
      throw new IOException(
          "data directory %s has format-version %s, but this release reads versions 1 to %s"
              .formatted(path, version, FORMAT_VERSION));
    }
    checkProperty(identity, "cluster-id", clusterId);
    checkProperty(identity, "node-id", nodeId);
    if (Integer.parseInt(version) < FORMAT_VERSION) {
      // An older release would ignore the fields that this one writes, so it must refuse the files.
      writeIdentity(path, nodeId, clusterId);
    }
    for (Path file : listFiles(Files.createDirectories(getScratchDirectory()))) {
      Files.delete(file);
    }
  }

  private static void checkHasNoForeignFiles(Path path) throws IOException {
    if (!Files.exists(path) || isInitialized(path)) {
      return;
    }
    for (Path file : listFiles(path)) {
      if (!NAMES_IN_EMPTY_DIRECTORY.contains(file.getFileName().toString())) {
        throw new IOException(
            "data directory %s contains %s but no %s; use an empty directory"
                .formatted(path, file.getFileName(), IDENTITY_FILE));
      }
    }
  }

  /** No node starts on a directory that has other files but no identity. */
  public static void writeIdentity(Path path, int nodeId, String clusterId) throws IOException {
    String text =
        "format-version=%s\ncluster-id=%s\nnode-id=%s\n"
            .formatted(FORMAT_VERSION, clusterId, nodeId);
    DurableFiles.replaceFile(path.resolve(IDENTITY_FILE), text.getBytes(UTF_8));
    DurableFiles.syncFile(path.resolve(".."));
  }

  private void checkProperty(Properties identity, String name, Object expected) throws IOException {
    String actual = identity.getProperty(name);
    if (!expected.toString().equals(actual)) {
      throw new IOException(
          "data directory %s has %s %s, but this node has %s"
              .formatted(path, name, actual, expected));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
