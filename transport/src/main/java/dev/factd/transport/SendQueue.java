package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.IncarnationTable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unsent frames of one connection. Any thread adds frames, and the connection's loop writes all
 * that have accumulated with one system call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class SendQueue {
  /** A frame is dropped if this many bytes are already unsent. */
  static final long MAX_UNSENT_BYTES = 128 << 20;

  /** Approximates the heap that a queued frame uses besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 96;

  private static final int BATCH_BYTES = 256 << 10;

  /** The least time between two heartbeats that accompany other frames. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Entry(Frame frame, long dueNanos) {}

  private final Channel channel;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentByteCount = new AtomicLong();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final Runnable flushTask = this::flushFrames;
  private final List<Frame> batch = new ArrayList<>();
  private final LongSupplier flushIntervalNanos;
  private final IncarnationTable incarnations;
  private final Supplier<Frame> heartbeatSupplier;
  private @Nullable Announcement sentAnnouncement;
  private long flushedNanos = System.nanoTime();
  private long reportedNanos = flushedNanos - REPORT_INTERVAL_NANOS;

  // Frames arrive in every interval. The next flush is then always scheduled, so no sender wakes
  // the loop.
  private boolean isPeriodic;

  /** {@code flushIntervalNanos} supplies the least mean time between two writes. */
  SendQueue(
      Channel channel,
      IncarnationTable incarnations,
      Supplier<Frame> heartbeatSupplier,
      LongSupplier flushIntervalNanos) {
    this.heartbeatSupplier = heartbeatSupplier;
    this.incarnations = incarnations;
    this.flushIntervalNanos = flushIntervalNanos;
    this.channel = channel;
  }

  /**
   * @param flushesInline writes before returning, if the caller is the connection's loop
   */
  void addFrame(Frame frame, long delayNanos, boolean flushesInline) {
    if (unsentByteCount.get() >= MAX_UNSENT_BYTES) {
      return;
    }
    unsentByteCount.addAndGet(frame.getEncodedSize() + FRAME_OVERHEAD_BYTES);
    entries.add(new Entry(frame, System.nanoTime() + delayNanos));
    if (isFlushScheduled.compareAndSet(false, true)) {
      if (flushesInline && channel.eventLoop().inEventLoop()) {
        flushFrames();
      } else {
        channel.eventLoop().execute(flushTask);
      }
    }
  }

  private void flushFrames() {
    long nowNanos = System.nanoTime();
    long intervalNanos = flushIntervalNanos.getAsLong();
    if (!isPeriodic && nowNanos - flushedNanos < intervalNanos) {
      isPeriodic = true;
      schedulePeriodicFlush(nowNanos, intervalNanos);
      return;
    }
    boolean hasFrames = !entries.isEmpty();
    flushedNanos = hasFrames ? nowNanos : flushedNanos;
    isPeriodic &= hasFrames && intervalNanos > 0;
    if (!isPeriodic) {
      isFlushScheduled.set(false);
    }
    int batchByteCount = 0;
    Entry entry;
    while ((entry = entries.peek()) != null && nowNanos - entry.dueNanos() >= 0) {
      entries.remove();
      batch.add(entry.frame());
      batchByteCount += entry.frame().getEncodedSize();
      if (batchByteCount >= BATCH_BYTES) {
        writeBatch(batchByteCount);
        batchByteCount = 0;
      }
    }
    if (batchByteCount > 0) {
      writeBatch(batchByteCount);
    }
    channel.flush();
    if (isPeriodic) {
      schedulePeriodicFlush(nowNanos, intervalNanos);
    } else if (entry != null && isFlushScheduled.compareAndSet(false, true)) {
      channel
          .eventLoop()
          .schedule(flushTask, entry.dueNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /** The flushes fall on multiples of the interval, so a thread's connections share a wake-up. */
  private void schedulePeriodicFlush(long nowNanos, long intervalNanos) {
    long dueNanos =
        Math.floorDiv(flushedNanos + intervalNanos * 3 / 2, intervalNanos) * intervalNanos;
    channel.eventLoop().schedule(flushTask, dueNanos - nowNanos, TimeUnit.NANOSECONDS);
  }

  /** Tells the peer of every fence that this node knew when it queued the frames of the batch. */
  @SuppressWarnings("ReferenceEquality") // Each change of the table creates a new announcement.
  private void writeAnnouncementIfChanged() {
    Announcement announcement = incarnations.getAnnouncement();
    if (announcement != sentAnnouncement) {
      sentAnnouncement = announcement;
      channel.write(new Frame(Frame.HELLO_CHANNEL, announcement.encode()).encode(channel.alloc()));
    }
  }

  /** The heartbeat of an idle connection would report a change only after a second. */
  private void writeReportIfDue() {
    if (flushedNanos - reportedNanos >= REPORT_INTERVAL_NANOS) {
      reportedNanos = flushedNanos;
      Frame heartbeat = heartbeatSupplier.get();
      if (heartbeat.payload().length > 0) {
        channel.write(heartbeat.encode(channel.alloc()));
      }
    }
  }

  private void writeBatch(int byteCount) {
    writeAnnouncementIfChanged();
    writeReportIfDue();
    ByteBuf buffer = channel.alloc().ioBuffer(byteCount);
    for (Frame frame : batch) {
      frame.writeTo(buffer);
    }
    long accountedByteCount = byteCount + (long) batch.size() * FRAME_OVERHEAD_BYTES;
    batch.clear();
    channel.write(buffer).addListener(_ -> unsentByteCount.addAndGet(-accountedByteCount));
  }
}
