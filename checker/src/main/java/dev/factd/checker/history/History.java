package dev.factd.checker.history;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The memory-mapped history files under a directory. Thread-safe. Times in its events are converted
 * as {@link Times} describes; differences between times of one clock are preserved.
 */
public final class History implements AutoCloseable {
  public static final String FILE_SUFFIX = ".history";

  private static final int OFFSET_BITS = 44;

  /** Small enough for a control message of the benchmark, even if one partition gets all. */
  private static final int CHUNK_BYTES = 8 << 20;

  /** Consecutive blocks of one file, with that file's header. */
  final class Chunk {
    private final List<Block> chunkBlocks = new ArrayList<>();

    byte[] readFileHeader() {
      return getContent().asSlice(0, Format.FILE_HEADER_BYTES).toArray(ValueLayout.JAVA_BYTE);
    }

    /** Passes every event with its encoding to {@code visitor}, on the calling thread. */
    void visitEncodings(BiConsumer<Event, MemorySegment> visitor) {
      MemorySegment content = getContent();
      for (Block block : chunkBlocks) {
        EventDecoder decoder = createDecoder(block.fileIndex(), block.offset());
        while (decoder.getOffset() < block.offset() + block.length()) {
          long offset = decoder.getOffset();
          Event event = decoder.readEvent();
          visitor.accept(event, content.asSlice(offset, decoder.getOffset() - offset));
        }
      }
    }

    private MemorySegment getContent() {
      return files.get(chunkBlocks.getFirst().fileIndex()).content();
    }

    private boolean canAdd(Block block) {
      Block first = chunkBlocks.getFirst();
      return block.fileIndex() == first.fileIndex()
          && block.offset() - first.offset() < CHUNK_BYTES;
    }
  }

  private record MappedFile(Path path, MemorySegment content, long clockId, long baseNanos) {}

  private record Block(int fileIndex, long offset, int length, int checksum) {}

  private final Arena arena = Arena.ofShared();
  private final List<MappedFile> files = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private final long[] baseTimes;

  /** Ignores the torn last block of a file, and throws for any other damage. */
  public History(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path :
          paths.filter(each -> each.toString().endsWith(FILE_SUFFIX)).sorted().toList()) {
        mapFile(path);
      }
      blocks.parallelStream().forEach(this::verifyChecksum);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
    baseTimes = computeBaseTimes();
  }

  /** Passes every event and its address to {@code visitor}, on many threads and in no order. */
  public void visitEvents(ObjLongConsumer<Event> visitor) {
    blocks.parallelStream()
        .forEach(
            block -> {
              EventDecoder decoder = createDecoder(block.fileIndex(), block.offset());
              while (decoder.getOffset() < block.offset() + block.length()) {
                long address = (long) block.fileIndex() << OFFSET_BITS | decoder.getOffset();
                visitor.accept(decoder.readEvent(), address);
              }
            });
  }

  /** Returns the event at an address that {@link #visitEvents} has passed. */
  public Event readEvent(long address) {
    return createDecoder((int) (address >>> OFFSET_BITS), address & ((1L << OFFSET_BITS) - 1))
        .readEvent();
  }

  @Override
  public void close() {
    arena.close();
  }

  List<Chunk> listChunks() {
    List<Chunk> chunks = new ArrayList<>();
    for (Block block : blocks) {
      if (chunks.isEmpty() || !chunks.getLast().canAdd(block)) {
        chunks.add(new Chunk());
      }
      chunks.getLast().chunkBlocks.add(block);
    }
    return chunks;
  }

  private EventDecoder createDecoder(int fileIndex, long offset) {
    return new EventDecoder(files.get(fileIndex).content(), baseTimes[fileIndex], offset);
  }

  private void mapFile(Path path) throws IOException {
    MemorySegment content;
    try (FileChannel channel = FileChannel.open(path)) {
      content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
    if (content.byteSize() < Format.FILE_HEADER_BYTES) {
      return;
    }
    if (content.getAtIndex(EventDecoder.LONG, 0) != Format.MAGIC) {
      throw new IllegalArgumentException(path + " is not a history file of this format version");
    }
    long offset = Format.FILE_HEADER_BYTES;
    while (offset + Format.BLOCK_HEADER_BYTES <= content.byteSize()) {
      long header = content.get(EventDecoder.LONG, offset);
      long length = header & 0xFFFF_FFFFL;
      offset += Format.BLOCK_HEADER_BYTES;
      if (offset + length <= content.byteSize()) {
        blocks.add(new Block(files.size(), offset, (int) length, (int) (header >>> 32)));
      }
      offset += length;
    }
    long clockId = content.getAtIndex(EventDecoder.LONG, 1);
    files.add(new MappedFile(path, content, clockId, content.getAtIndex(EventDecoder.LONG, 2)));
  }

  private void verifyChecksum(Block block) {
    MappedFile file = files.get(block.fileIndex());
    CRC32C checksum = new CRC32C();
    checksum.update(file.content().asSlice(block.offset(), block.length()).asByteBuffer());
    if ((int) checksum.getValue() != block.checksum()) {
      throw new IllegalArgumentException(
          file.path() + " has a checksum mismatch in the block at offset " + block.offset());
    }
  }

  private long[] computeBaseTimes() {
    Map<Long, Long> firstNanosByClock = new HashMap<>();
    files.forEach(file -> firstNanosByClock.merge(file.clockId(), file.baseNanos(), Math::min));
    List<Long> clockIds = firstNanosByClock.keySet().stream().sorted().toList();
    return files.stream()
        .mapToLong(
            file ->
                Times.getOrigin(clockIds.indexOf(file.clockId()))
                    + (file.baseNanos() - firstNanosByClock.getOrDefault(file.clockId(), 0L)))
        .toArray();
  }
}
