package dev.factd.server.runtime;

import com.google.protobuf.CodedInputStream;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the newest layout, followed by its CRC-32C. The root log has the layout too, but is
 * applied only once its voters are connected, which needs their addresses. A node without a layout
 * counts as new, and no node can admit it after a restart of all, so there are two such files.
 * Thread-safe.
 */
public final class LayoutFile {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutFile.class);

  private final Path dataDirectory;
  private final List<Path> files;
  private final ClusterLayout loadedLayout;

  // Only the newest layout waits for the disk.
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().daemon().name("layout-file").factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  public LayoutFile(Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    files = List.of(dataDirectory.resolve("layout"), dataDirectory.resolve("layout.copy"));
    loadedLayout = readFirstIntactLayout(files);
  }

  Path getDirectory() {
    return dataDirectory;
  }

  /** Returns the layout that the file had at the start, or the default instance. */
  public ClusterLayout getLoadedLayout() {
    return loadedLayout;
  }

  /** Does not block. A layout that only follows from the options is not saved. */
  void saveLayout(ClusterLayout layout) {
    if (layout.getClusterUid() != 0) {
      writer.execute(
          () -> {
            try {
              writeLayout(layout);
            } catch (IOException e) {
              FatalErrors.haltProcess(e);
            }
          });
    }
  }

  /** Waits for the last {@link #saveLayout}, ignores later ones, and returns the stored layout. */
  public ClusterLayout finishWrites() throws IOException {
    writer.close();
    return readFirstIntactLayout(files);
  }

  /** Blocks until the layout is durable. */
  public void writeLayout(ClusterLayout layout) throws IOException {
    byte[] contents = Checksums.appendChecksum(layout.toByteArray());
    for (Path file : files) {
      DurableFiles.replaceFile(file, contents);
    }
  }

  private static ClusterLayout readFirstIntactLayout(List<Path> files) throws IOException {
    List<Path> existingFiles = files.stream().filter(Files::exists).toList();
    for (Path file : existingFiles) {
      byte[] payload = Checksums.readPayload(file);
      if (payload != null) {
        return new MessageDecoder<>(ClusterLayout.parser())
            .decodeStored(CodedInputStream.newInstance(payload));
      }
      LOG.warn("Ignoring {}, whose checksum is wrong or unreadable", file);
    }
    if (!existingFiles.isEmpty()) {
      LOG.warn("No layout file is intact, so this node waits until a member sends the layout");
    }
    return ClusterLayout.getDefaultInstance();
  }
}
