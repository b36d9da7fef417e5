package dev.factd.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/**
 * Detects that this process was reverted to a snapshot of its memory. It keeps its incarnation
 * then, but has forgotten votes and entries. Thread-safe. See journal/bugs/reverted-memory.md.
 *
 * <p>A process reports to each peer how many frames it has received from that peer, and the peer
 * returns the highest report in each hello. A revert breaks the connections, so the count cannot
 * grow again before such a hello.
 */
final class RevertDetector {
  /**
   * The process {@code processId} had received {@code frameCount} frames from node {@code peerId}.
   * Its counts only grow, so no report can accuse it falsely, whichever node returns it.
   */
  record Report(UUID processId, int peerId, long frameCount) {
    static final Report NONE = new Report(new UUID(0, 0), 0, 0);
    private static final int BYTES = 3 * Long.BYTES + Integer.BYTES;

    byte[] encode() {
      return ByteBuffer.allocate(BYTES)
          .putLong(processId.getMostSignificantBits())
          .putLong(processId.getLeastSignificantBits())
          .putInt(peerId)
          .putLong(frameCount)
          .array();
    }

    /** Returns {@link #NONE} if {@code bytes} is too short. */
    static Report decode(byte[] bytes) {
      ByteBuffer input = ByteBuffer.wrap(bytes);
      return bytes.length < BYTES
          ? NONE
          : new Report(new UUID(input.getLong(), input.getLong()), input.getInt(), input.getLong());
    }

    private boolean supersedes(Report other) {
      return processId.equals(other.processId)
          && peerId == other.peerId
          && frameCount > other.frameCount;
    }
  }

  private final UUID processId;
  private final IntConsumer revertHandler;
  private final Map<Integer, AtomicLong> frameCountsByPeer = new ConcurrentHashMap<>();
  private final Map<Integer, Report> reportsByPeer = new ConcurrentHashMap<>();
  private final AtomicBoolean isReverted = new AtomicBoolean();
  private volatile boolean isReporting;

  /** {@code revertHandler} runs at most once, with the id of the peer that revealed the revert. */
  RevertDetector(UUID processId, IntConsumer revertHandler) {
    this.processId = processId;
    this.revertHandler = revertHandler;
  }

  /** Counts a frame that follows a handshake, and throws if it must not be delivered. */
  void countFrame(int peerId) throws ProtocolException {
    verifyIsNotReverted();
    getFrameCount(peerId).incrementAndGet();
  }

  void enableReports() {
    isReporting = true;
  }

  /** Returns a heartbeat with this process's report to {@code peerId}, or an empty one. */
  Frame createHeartbeat(int peerId) {
    if (!isReporting) {
      return new Frame(Frame.HEARTBEAT_CHANNEL, new byte[0]);
    }
    Report report = new Report(processId, peerId, getFrameCount(peerId).get());
    return new Frame(Frame.HEARTBEAT_CHANNEL, report.encode());
  }

  /** Records the report in {@code heartbeat}, if it has one. */
  void recordHeartbeat(Hello sender, Frame heartbeat) {
    Report report = Report.decode(heartbeat.payload());
    if (!report.equals(Report.NONE)) {
      reportsByPeer.merge(
          sender.senderId(), report, (known, next) -> known.supersedes(next) ? known : next);
    }
  }

  /** Returns the highest report of the process that last sent one as {@code peerId}. */
  Report getReport(int peerId) {
    return reportsByPeer.getOrDefault(peerId, Report.NONE);
  }

  /** Throws if this or an earlier hello has returned a report that this process has not reached. */
  void verifyHello(Hello hello) throws ProtocolException {
    Report report = hello.receiverReport();
    if (report.processId.equals(processId)
        && report.frameCount > getFrameCount(report.peerId).get()
        && isReverted.compareAndSet(false, true)) {
      revertHandler.accept(hello.senderId());
    }
    verifyIsNotReverted();
  }

  private void verifyIsNotReverted() throws ProtocolException {
    if (isReverted.get()) {
      throw new ProtocolException("this process was reverted to a snapshot of its memory");
    }
  }

  private AtomicLong getFrameCount(int peerId) {
    return frameCountsByPeer.computeIfAbsent(peerId, _ -> new AtomicLong());
  }
}
