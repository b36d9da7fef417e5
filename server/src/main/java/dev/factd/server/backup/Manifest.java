package dev.factd.server.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.factd.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/**
 * The file that completes a backup.
 *
 * @param creationTimeMillis since 1970, on the clock of the host that wrote the backup
 * @param wasSecured whether the cluster required TLS and tokens
 * @param files by name
 */
record Manifest(
    int formatVersion, long creationTimeMillis, boolean wasSecured, Map<String, FileDigest> files) {
  private static final String FILE_NAME = "manifest.json";
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  record FileDigest(long byteCount, String sha256) {
    static FileDigest computeDigest(Path file) throws IOException {
      return new FileDigest(
          Files.size(file), MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString());
    }
  }

  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.toRealPath().resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + FILE_NAME);
    }
    try {
      JsonNode tree = MAPPER.readTree(file.toFile());
      if (!tree.path("format_version").isInt()) {
        throw new IOException(file + " is damaged: it has no format_version");
      }
      BackupDirectory.checkFormatVersion(file.toString(), tree.get("format_version").intValue());
      return MAPPER.treeToValue(tree, Manifest.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void writeManifest(Path directory) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    DurableFiles.syncFile(directory.resolve(".."));
  }

  /** Throws unless {@code file} is listed, and has the listed size and checksum. */
  void verifyFile(Path file) throws IOException {
    FileDigest expected = files.get(file.getFileName().toString());
    if (expected == null || !Files.exists(file)) {
      throw new IOException(
          "the backup is incomplete: %s is %s"
              .formatted(file, expected == null ? "not in " + FILE_NAME : "missing"));
    }
    FileDigest actual = FileDigest.computeDigest(file);
    if (!actual.equals(expected)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s is damaged: it has %d bytes with SHA-256 %s, but %s lists %d bytes with %s",
              file,
              actual.byteCount,
              actual.sha256,
              FILE_NAME,
              expected.byteCount,
              expected.sha256));
    }
  }
}
