package dev.factd.bench.verify;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Damages the files of a stopped node. Each method returns false if there is no such file. */
final class DiskDamage {
  private static final int MAX_TORN_BYTES = 200;

  private DiskDamage() {}

  /** Zeroes the last written bytes of every group's log, as an interrupted write may. */
  static boolean tearLogTails(Path dataDirectory, RandomGenerator random) throws IOException {
    boolean isDamaged = false;
    for (File group : listChildren(dataDirectory.resolve("groups").toFile())) {
      List<Path> segments = listFiles(new File(group, "log"));
      if (!segments.isEmpty()) {
        byte[] content = Files.readAllBytes(segments.getLast());
        int end = findWrittenLength(content);
        Arrays.fill(content, Math.max(0, end - random.nextInt(1, MAX_TORN_BYTES)), end, (byte) 0);
        Files.write(segments.getLast(), content);
        isDamaged |= end > 0;
      }
    }
    return isDamaged;
  }

  /** Inverts one written byte of one file under a group's {@code directoryName}. */
  static boolean corruptFile(Path dataDirectory, String directoryName, RandomGenerator random)
      throws IOException {
    List<Path> files = listGroupFiles(dataDirectory, directoryName);
    if (files.isEmpty()) {
      return false;
    }
    Path file = files.get(random.nextInt(files.size()));
    byte[] content = Files.readAllBytes(file);
    content[random.nextInt(Math.max(1, findWrittenLength(content)))] ^= (byte) 0xFF;
    Files.write(file, content);
    return true;
  }

  /** Lists the non-empty files under {@code directoryName} of all groups. The node may run. */
  static List<Path> listGroupFiles(Path dataDirectory, String directoryName) {
    List<Path> files = new ArrayList<>();
    for (File group : listChildren(dataDirectory.resolve("groups").toFile())) {
      files.addAll(listFiles(new File(group, directoryName)));
    }
    return files;
  }

  /** Log segments are preallocated with zeros. */
  private static int findWrittenLength(byte[] content) {
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    return length;
  }

  /** Unlike Files.walk, java.io.File tolerates files that the node deletes meanwhile. */
  private static List<Path> listFiles(File root) {
    if (root.isFile()) {
      return root.length() == 0 ? List.of() : List.of(root.toPath());
    }
    return listChildren(root).stream().flatMap(child -> listFiles(child).stream()).toList();
  }

  private static List<File> listChildren(File directory) {
    File[] children = directory.listFiles();
    return children == null ? List.of() : Arrays.stream(children).sorted().toList();
  }
}
