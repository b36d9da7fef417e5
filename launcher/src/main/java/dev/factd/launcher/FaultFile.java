package dev.factd.launcher;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;

/** The fault file that a node with --enable-fault-injection polls. Thread-safe. */
final class FaultFile {
  private final Path file;
  private final Set<Integer> unreachableNodeIds = new TreeSet<>();
  private int delayMillis;
  private boolean isDiskFull;

  FaultFile(Path file) {
    this.file = file;
  }

  synchronized void dropMessagesTo(Collection<Integer> nodeIds) throws IOException {
    unreachableNodeIds.addAll(nodeIds);
    write();
  }

  synchronized void deliverAllMessages() throws IOException {
    unreachableNodeIds.clear();
    write();
  }

  synchronized void setDelayMillis(int value) throws IOException {
    delayMillis = value;
    write();
  }

  synchronized void setDiskFull(boolean value) throws IOException {
    isDiskFull = value;
    write();
  }

  private void write() throws IOException {
    StringBuilder text = new StringBuilder();
    if (!unreachableNodeIds.isEmpty()) {
      text.append(
          unreachableNodeIds.stream().map(String::valueOf).collect(joining(",", "drop_to=", "\n")));
    }
    text.append("delay_ms=" + delayMillis + "\ndisk_full=" + isDiskFull + "\n");
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.move(Files.writeString(temporaryFile, text), file, ATOMIC_MOVE);
  }
}
