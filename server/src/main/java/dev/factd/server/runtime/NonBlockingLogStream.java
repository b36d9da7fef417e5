package dev.factd.server.runtime;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes log lines to a thread that writes them, so that a full pipe blocks no event loop. It drops
 * and counts the lines that exceed its buffer. Thread-safe.
 */
public final class NonBlockingLogStream extends OutputStream {
  /** The stream to the process's original standard error. */
  public static final NonBlockingLogStream STANDARD_ERROR =
      new NonBlockingLogStream(System.err, 4 << 20);

  private static final int DRAIN_TIMEOUT_SECONDS = 2;

  // Each is bound only within the method that names it.
  private static final ScopedValue<AtomicBoolean> IS_DROPPED = ScopedValue.newInstance();
  private static final ScopedValue<Boolean> IGNORES_LIMIT = ScopedValue.newInstance();

  private final PrintStream output;
  private final AtomicLong freeBytes;
  private final AtomicLong droppedLineCount = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("log-writer").factory());

  NonBlockingLogStream(PrintStream output, int bufferBytes) {
    this.output = output;
    this.freeBytes = new AtomicLong(bufferBytes);
  }

  /** Runs {@code logger}, and returns false if a line of it was dropped. */
  public static boolean tryLog(Runnable logger) {
    AtomicBoolean isDropped = new AtomicBoolean();
    ScopedValue.where(IS_DROPPED, isDropped).run(logger);
    return !isDropped.get();
  }

  /** Runs {@code logger}, and keeps its lines even in a full buffer. The caller bounds them. */
  public static void logBeyondLimit(Runnable logger) {
    ScopedValue.where(IGNORES_LIMIT, true).run(logger);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (freeBytes.addAndGet(-length) < 0 && !IGNORES_LIMIT.isBound()) {
      freeBytes.addAndGet(length);
      if (IS_DROPPED.isBound()) {
        IS_DROPPED.get().set(true);
      }
      droppedLineCount.incrementAndGet();
      return;
    }
    byte[] line = Arrays.copyOfRange(bytes, offset, offset + length);
    long precedingDropCount = droppedLineCount.getAndSet(0);
    writer.execute(
        () -> {
          if (precedingDropCount > 0) {
            output.println(
                "Dropped " + precedingDropCount + " log lines, because standard error was blocked");
          }
          output.write(line, 0, length);
          freeBytes.addAndGet(length);
        });
  }

  /** Waits until the buffered lines are written, or until a timeout. Call it before an exit. */
  public void drainBuffer() {
    try {
      writer.submit(output::flush).get(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // There is no other output on which to report it.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
