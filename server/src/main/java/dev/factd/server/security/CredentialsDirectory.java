package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.raft.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The directory with a cluster's authority, tokens and node directories. */
record CredentialsDirectory(Path path, PrintWriter output) {
  Path resolve(String name) {
    return path.resolve(name);
  }

  List<Path> listFiles(String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(path, glob)) {
      stream.forEach(files::add);
    }
    return files.stream().sorted().toList();
  }

  List<Path> listNodeDirectories() throws IOException {
    return listFiles("node-*").stream()
        .filter(directory -> Files.exists(directory.resolve(NodeCredentials.IDENTITY_FILE)))
        .toList();
  }

  /** The replacement is atomic, since a node may be reading. It is reported to {@code output}. */
  void writeFile(Path file, String text, String mode) throws IOException {
    if (Files.exists(file) && Files.readString(file).equals(text)) {
      return;
    }
    DurableFiles.replaceFile(file, text.getBytes(UTF_8), mode);
    output.println("Wrote " + file);
  }
}
