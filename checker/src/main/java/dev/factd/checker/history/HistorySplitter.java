package dev.factd.checker.history;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Splits a history into the files that each partition's checker needs: the events of its facts, and
 * every event that determines their evidence at some revision or describes the run.
 */
public final class HistorySplitter {
  public static final int ALL_PARTITIONS = -1;
  public static final int NO_PARTITION = -2;
  private static final int PAYLOAD_OFFSET = Format.FILE_HEADER_BYTES + Format.BLOCK_HEADER_BYTES;

  /** A history file of one block. Owned by one thread. */
  private static final class FileBuilder {
    private byte[] bytes;
    private int length = PAYLOAD_OFFSET;

    FileBuilder(byte[] fileHeader) {
      bytes = fileHeader;
    }

    void appendEvent(MemorySegment encoding) {
      int byteCount = (int) encoding.byteSize();
      if (length + byteCount > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
      }
      MemorySegment.copy(encoding, ValueLayout.JAVA_BYTE, 0, bytes, length, byteCount);
      length += byteCount;
    }

    byte[] buildFile() {
      Format.putBlockHeader(bytes, Format.FILE_HEADER_BYTES, length);
      return Arrays.copyOf(bytes, length);
    }
  }

  private final Partitioning partitioning;
  private final ObjIntConsumer<byte[]> sink;
  private final IntUnaryOperator findReader;
  private final BitSet writtenRecords = new BitSet();
  private final AtomicBoolean hasFinalEvidence = new AtomicBoolean();

  private HistorySplitter(
      Partitioning partitioning, IntUnaryOperator findReader, ObjIntConsumer<byte[]> sink) {
    this.partitioning = partitioning;
    this.findReader = findReader;
    this.sink = sink;
  }

  /**
   * Passes whole history files, each with its partition, to {@code sink} on many threads. A
   * record's writes and final state must be in the same {@code directory}.
   *
   * @param findReader maps an evidence id to the only partition whose facts can have it in their
   *     closures, or to {@link #ALL_PARTITIONS} or {@link #NO_PARTITION}
   */
  public static void splitHistory(
      Path directory,
      Partitioning partitioning,
      IntUnaryOperator findReader,
      ObjIntConsumer<byte[]> sink)
      throws IOException {
    HistorySplitter splitter = new HistorySplitter(partitioning, findReader, sink);
    try (History history = new History(directory)) {
      splitter.routeEvents(history, splitter::createEventRouter);
      if (splitter.hasFinalEvidence.get()) {
        splitter.routeEvents(history, () -> splitter::routeFinalEvidence);
      }
    }
  }

  /** Every partition needs the first acknowledgement of each revision, as a bound for reads. */
  private ToIntFunction<Event> createEventRouter() {
    AtomicLong maxRevision = new AtomicLong();
    return event -> {
      int partition = routeEvent(event);
      return event instanceof Event.Write write
              && maxRevision.getAndAccumulate(write.revision(), Math::max) < write.revision()
          ? ALL_PARTITIONS
          : partition;
    };
  }

  private int routeEvent(Event event) {
    return switch (event) {
      case Event.FactEvent factEvent -> getOwner(factEvent.fact());

      case Event.Write write -> {
        synchronized (writtenRecords) {
          writtenRecords.set(write.evidence());
        }
        yield findReader.applyAsInt(write.evidence());
      }
      case Event.FinalEvidence _ -> {
        hasFinalEvidence.setOpaque(true);
        yield NO_PARTITION;
      }
      case Event.Load _, Event.EvidenceRead _, Event.Fault _, Event.Subscription _ ->
          ALL_PARTITIONS;
    };
  }

  /** The final state of a record that was only loaded adds nothing to its timeline. */
  private int routeFinalEvidence(Event event) {
    return event instanceof Event.FinalEvidence state && writtenRecords.get(state.evidence())
        ? findReader.applyAsInt(state.evidence())
        : NO_PARTITION;
  }

  private int getOwner(int fact) {
    return partitioning.getRangeOwner(partitioning.getRange(fact));
  }

  private void routeEvents(History history, Supplier<ToIntFunction<Event>> createRouter) {
    history.listChunks().parallelStream().forEach(chunk -> routeChunk(chunk, createRouter.get()));
  }

  private void routeChunk(History.Chunk chunk, ToIntFunction<Event> router) {
    byte[] fileHeader = chunk.readFileHeader();
    FileBuilder[] files = new FileBuilder[partitioning.partitionCount()];
    Arrays.setAll(files, _ -> new FileBuilder(fileHeader));
    chunk.visitEncodings(
        (event, encoding) -> {
          int partition = router.applyAsInt(event);
          if (partition >= 0) {
            files[partition].appendEvent(encoding);
          } else if (partition == ALL_PARTITIONS) {
            for (FileBuilder file : files) {
              file.appendEvent(encoding);
            }
          }
        });
    // A random first partition keeps the senders from queuing at the same receiver.
    int firstPartition = ThreadLocalRandom.current().nextInt(files.length);
    for (int step = 0; step < files.length; step++) {
      int partition = (firstPartition + step) % files.length;
      if (files[partition].length > PAYLOAD_OFFSET) {
        sink.accept(files[partition].buildFile(), partition);
      }
    }
  }
}
