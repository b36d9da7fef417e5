package dev.factd.server.runtime;

import dev.factd.raft.storage.DurableFiles;
import dev.factd.transport.IncarnationStore;
import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest known process of each node. A missing or damaged file counts as an old disk. */
public final class IncarnationFile implements IncarnationStore {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);

  private final Path file;
  private final Map<Integer, Incarnation> loadedIncarnations;

  public IncarnationFile(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve("incarnations");
    loadedIncarnations = Files.exists(file) ? readIncarnations(file) : Map.of();
  }

  @Override
  public Map<Integer, Incarnation> getLoadedIncarnations() {
    return loadedIncarnations;
  }

  @Override
  public void writeState(Announcement state) {
    try {
      DurableFiles.replaceFile(file, Checksums.appendChecksum(state.encode()));
    } catch (IOException e) {
      FatalErrors.haltProcess(e);
    }
  }

  private static Map<Integer, Incarnation> readIncarnations(Path file) throws IOException {
    byte[] payload = Checksums.readPayload(file);
    if (payload == null) {
      LOG.warn(
          "Ignoring {}, whose checksum is wrong or unreadable; the other nodes send its content",
          file);
      return Map.of();
    }
    return Announcement.decode(ByteBuffer.wrap(payload)).incarnations();
  }
}
