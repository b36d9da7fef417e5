package dev.factd.launcher;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The fault file that a node with --enable-fault-injection polls. Thread-safe. */
final class FaultFile {
  private final Path file;
  private final Set<Integer> unreachableNodeIds = new TreeSet<>();
  private final Map<String, Object> properties = new TreeMap<>();

  FaultFile(Path file) {
    this.file = file;
  }

  synchronized void dropMessagesTo(Collection<Integer> nodeIds) throws IOException {
    unreachableNodeIds.addAll(nodeIds);
    write();
  }

  /** Replaces the set of nodes to which messages are dropped, in one step. */
  synchronized void dropMessagesOnlyTo(Collection<Integer> nodeIds) throws IOException {
    unreachableNodeIds.clear();
    dropMessagesTo(nodeIds);
  }

  synchronized void setProperty(String name, Object value) throws IOException {
    properties.put(name, value);
    write();
  }

  private void write() throws IOException {
    properties.put("drop_to", Joiner.on(',').join(unreachableNodeIds));
    String text = Joiner.on('\n').withKeyValueSeparator('=').join(properties);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.move(Files.writeString(temporaryFile, text), file, ATOMIC_MOVE);
  }
}
