package dev.factd.checker.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Appends events to a new file in a history directory. Thread-safe; use one for each busy thread to
 * avoid contention. A killed process loses the events since the last {@link #flush}.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 * 1024;
  private static final int MAX_FIXED_FIELD_BYTES = 160;
  private static final int MAX_INPUT_BYTES = 24;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // Not a FileChannel: interrupting a thread would close it.
  private final OutputStream output;
  private final long baseNanos = System.nanoTime();
  // Not a ByteBuffer, whose checks for each byte cost more than the encoding.
  private byte[] block = new byte[BLOCK_BYTES];
  private int length = Format.BLOCK_HEADER_BYTES;

  /**
   * Creates a file with a unique name that starts with {@code name}.
   *
   * @param clockId equal for exactly those processes whose {@link System#nanoTime} is comparable,
   *     that is, for the processes of one boot of one machine
   */
  public HistoryWriter(Path directory, String name, long clockId) {
    try {
      Files.createDirectories(directory);
      Path file = Files.createTempFile(directory, name + "-", History.FILE_SUFFIX);
      output = new FileOutputStream(file.toFile());
      ByteBuffer header =
          ByteBuffer.allocate(Format.FILE_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      output.write(header.putLong(Format.MAGIC).putLong(clockId).putLong(baseNanos).array());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create a history file in " + directory, e);
    }
  }

  public synchronized void append(Event event) {
    int inputCount = event instanceof Event.Attempt attempt ? attempt.inputs().size() : 0;
    int maxBytes = MAX_FIXED_FIELD_BYTES + inputCount * MAX_INPUT_BYTES;
    if (length + maxBytes > block.length) {
      flush();
      if (length + maxBytes > block.length) {
        block = new byte[length + maxBytes];
      }
    }
    switch (event) {
      case Event.Lookup lookup -> putLookup(lookup);
      case Event.Notice notice -> putNotice(notice);
      case Event.Attempt attempt -> putAttempt(attempt);
      case Event.Deletion deletion -> putDeletion(deletion);
      case Event.Write write -> putWrite(write);
      case Event.Load load -> {
        putTag(Format.LOAD, load.firstEvidence());
        putNumber(load.count());
        putNumber(load.client());
        putNumber(load.sequence());
        putInterval(load.sendNanos(), load.endNanos());
        putNumber(load.revision());
      }
      case Event.EvidenceRead read -> {
        putTag(Format.EVIDENCE_READ, read.evidence());
        putNumber(read.node());
        putInterval(read.startNanos(), read.endNanos());
        putValue(read.version(), read.digest());
      }
      case Event.Subscription subscription -> {
        putTag(Format.SUBSCRIPTION, subscription.subscriber());
        putTime(subscription.createdNanos());
      }

      case Event.Fault fault -> {
        putTag(Format.FAULT, fault.target());
        putEnum(fault.kind());
        putInterval(fault.startNanos(), fault.endNanos());
      }
      case Event.FinalFact state -> {
        putTag(Format.FINAL_FACT, state.fact());
        putEnum(state.status());
        putValue(state.version(), state.digest());
      }
      case Event.FinalEvidence state -> {
        putTag(Format.FINAL_EVIDENCE, state.evidence());
        putValue(state.version(), state.digest());
      }
    }
  }

  /** Takes the lock once for all events. */
  public synchronized void appendAll(List<? extends Event> events) {
    events.forEach(this::append);
  }

  /** Hands the buffered events to the operating system, so that they survive SIGKILL. */
  public synchronized void flush() {
    if (length == Format.BLOCK_HEADER_BYTES) {
      return;
    }
    Format.putBlockHeader(block, 0, length);
    try {
      output.write(block, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot append to a history file", e);
    }
    length = Format.BLOCK_HEADER_BYTES;
  }

  @Override
  public synchronized void close() {
    try (output) {
      flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close a history file", e);
    }
  }

  private void putWrite(Event.Write write) {
    putTag(Format.WRITE, write.evidence());
    putDigest(write.digest());
    putNumber(write.client());
    putNumber(write.sequence());
    putNumber(write.node());
    putInterval(write.sendNanos(), write.endNanos());
    putEnum(write.outcome());
    putNumber(write.revision());
  }

  private void putLookup(Event.Lookup lookup) {
    putTag(Format.LOOKUP, lookup.fact());
    putNumber(lookup.node());
    putInterval(lookup.startNanos(), lookup.endNanos());
    putEnum(lookup.status());
    putValue(lookup.version(), lookup.digest());
    putNumber(lookup.knownRevision());
    putNumber(lookup.knownVersion());
    putNumber(lookup.snapshotRevision());
  }

  private void putNotice(Event.Notice notice) {
    putTag(Format.NOTICE, notice.fact());
    putNumber(notice.subscriber());
    putTime(notice.receiveNanos());
    putNumber(notice.version());
    putNumber(notice.revision());
    putEnum(notice.kind());
    // One byte for a notice without a value.
    putNumber(notice.digest() ^ Event.NO_DIGEST);
  }

  private void putDeletion(Event.Deletion deletion) {
    putTag(Format.DELETION, deletion.fact());
    putNumber(deletion.revision());
    putInterval(deletion.sendNanos(), deletion.endNanos());
    putInterval(deletion.createSendNanos(), deletion.createEndNanos());
    putNumber(deletion.isRedefined() ? 1 : 0);
  }

  private void putAttempt(Event.Attempt attempt) {
    putTag(Format.ATTEMPT, attempt.fact());
    Event.Lease lease = attempt.lease();
    putNumber(lease.worker());
    putNumber(lease.node());
    putNumber(lease.term());
    putNumber(lease.counter());
    putNumber(lease.timeoutMs());
    putTime(lease.receiveNanos());
    putNumber(attempt.inputs().size());
    for (Event.Input input : attempt.inputs()) {
      putNumber(input.isFact() ? ~input.id() : input.id());
      putValue(input.version(), input.digest());
    }
    putDigest(attempt.digest());
    putInterval(attempt.sendNanos(), attempt.endNanos());
    putEnum(attempt.outcome());
    putNumber(attempt.version());
    putNumber(attempt.knownRevision());
  }

  private void putTag(byte tag, int id) {
    block[length++] = tag;
    putNumber(id);
  }

  @SuppressWarnings("EnumOrdinal") // A history is read by the build that wrote it.
  private void putEnum(Enum<?> value) {
    putNumber(value.ordinal());
  }

  private void putValue(long version, long digest) {
    putNumber(version);
    putDigest(digest);
  }

  private void putInterval(long startNanos, long endNanos) {
    putTime(startNanos);
    putNumber(endNanos - startNanos);
  }

  private void putTime(long nanos) {
    putNumber(nanos - baseNanos);
  }

  private void putDigest(long digest) {
    LONGS.set(block, length, digest);
    length += Long.BYTES;
  }

  private void putNumber(long value) {
    int offset = length;
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
      block[offset++] = (byte) (bits | 0x80);
    }
    block[offset] = (byte) bits;
    length = offset + 1;
  }
}
