package dev.factd.server.runtime;

import com.google.protobuf.CodedInputStream;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the newest layout, followed by its CRC-32C. The root log has the layout too, but is
 * applied only once its voters are connected, which needs their addresses. Thread-safe.
 */
public final class LayoutFile {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutFile.class);

  private final Path file;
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
    file = dataDirectory.resolve("layout");
    loadedLayout = Files.exists(file) ? readLayout(file) : ClusterLayout.getDefaultInstance();
  }

  /** Returns the layout that the file had at the start, or the default instance. */
  ClusterLayout getLoadedLayout() {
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

  /** Blocks until the layout is durable. */
  public void writeLayout(ClusterLayout layout) throws IOException {
    DurableFiles.replaceFile(file, appendChecksum(layout.toByteArray()));
  }

  private static ClusterLayout readLayout(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    byte[] payload = Arrays.copyOf(contents, Math.max(0, contents.length - Integer.BYTES));
    if (!Arrays.equals(contents, appendChecksum(payload))) {
      LOG.warn("Ignoring {}, whose checksum is wrong. Another node supplies the layout", file);
      return ClusterLayout.getDefaultInstance();
    }
    return new MessageDecoder<>(ClusterLayout.parser())
        .decodeStored(CodedInputStream.newInstance(payload));
  }

  private static byte[] appendChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return ByteBuffer.allocate(payload.length + Integer.BYTES)
        .put(payload)
        .putInt((int) checksum.getValue())
        .array();
  }
}
