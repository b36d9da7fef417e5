package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Models Linux: a failed sync leaves its bytes readable, and no later sync writes them. */
final class PageCacheDisk extends Disk {
  boolean isSyncFailing;

  private final Map<Path, BitSet> dirtyOffsets = new HashMap<>();
  private final Map<Path, BitSet> unwrittenOffsets = new HashMap<>();

  PageCacheDisk() {
    super(() -> false, _ -> {});
  }

  @Override
  void writeFully(Path file, FileChannel channel, ByteBuffer data, long offset) throws IOException {
    getOffsets(dirtyOffsets, file).set((int) offset, (int) offset + data.remaining());
    super.writeFully(file, channel, data, offset);
  }

  @Override
  void syncData(Path file, FileChannel channel) throws IOException {
    BitSet offsets = getOffsets(dirtyOffsets, file);
    dirtyOffsets.remove(file);
    if (isSyncFailing && !offsets.isEmpty()) {
      getOffsets(unwrittenOffsets, file).or(offsets);
      throw new IOException("Input/output error");
    }
    getOffsets(unwrittenOffsets, file).andNot(offsets);
  }

  /** Zeroes the bytes that only the page cache had, as a remount does. */
  void dropPageCache() throws IOException {
    for (Map.Entry<Path, BitSet> file : unwrittenOffsets.entrySet()) {
      if (!file.getValue().isEmpty()) {
        byte[] content = Files.readAllBytes(file.getKey());
        file.getValue().get(0, content.length).stream().forEach(offset -> content[offset] = 0);
        Files.write(file.getKey(), content);
      }
    }
  }

  int countUnwrittenBytes() {
    return unwrittenOffsets.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  private static BitSet getOffsets(Map<Path, BitSet> offsets, Path file) {
    return offsets.computeIfAbsent(file, _ -> new BitSet());
  }
}
