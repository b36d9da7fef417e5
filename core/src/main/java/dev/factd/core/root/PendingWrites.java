package dev.factd.core.root;

import dev.factd.core.admission.ScanPacer;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.LoggedWrites;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The writes of this node's clients. Each is sent to the root leader until this node applies it
 * from the log, which every node receives, so the leader sends no reply. Runs on the node loop.
 */
final class PendingWrites {
  private static final long FIRST_RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UNSENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS = 2 * ClosureHolds.MAX_HOLD_NANOS;
  private static final int MIN_SCAN_COUNT = 256;
  private static final long MAX_MESSAGE_BYTES = 1 << 20;

  private static final class Write {
    LoggedWrite encoded;
    final long arrivalNanos;
    final List<WriteCaller> callers = new ArrayList<>(1);
    boolean wasSent;
    // A snapshot may have hidden the entry that applied this write.
    boolean mayBeApplied;
    long resendNanos;

    Write(LoggedWrite encoded, long arrivalNanos) {
      this.encoded = encoded;
      this.arrivalNanos = arrivalNanos;
      this.resendNanos = arrivalNanos;
    }

    WriteRequest getRequest() {
      return encoded.getRequest();
    }

    boolean isCancelled() {
      for (WriteCaller caller : callers) {
        if (!caller.isCancelled()) {
          return false;
        }
      }
      return !callers.isEmpty();
    }
  }

  private final EventLoop loop;
  private final ScanPacer scanPacer;
  private final Predicate<LoggedWrites> sender;
  private final Predicate<WriteId> hasResult;
  private final Long2ObjectLinkedOpenHashMap<Write> writes = new Long2ObjectLinkedOpenHashMap<>();
  private final List<Write> unsent = new ArrayList<>();

  /** {@code sender} returns false if no root leader is known. */
  PendingWrites(EventLoop loop, Predicate<LoggedWrites> sender, Predicate<WriteId> hasResult) {
    this.loop = loop;
    this.sender = sender;
    this.hasResult = hasResult;
    this.scanPacer = new ScanPacer(loop.getNanoTime());
  }

  void addWrite(LoggedWrite encoded, WriteCaller caller) {
    WriteRequest request = encoded.getRequest();
    long identity = WriteHistory.hashWriteId(request.getId());
    Write write = writes.get(identity);
    if (write == null || write.callers.isEmpty()) {
      write = new Write(encoded, loop.getNanoTime());
      writes.put(identity, write);
    } else if (!write
        .getRequest()
        .getPreviousSequencesList()
        .equals(request.getPreviousSequencesList())) {
      write.encoded = encoded;
    }
    write.callers.add(caller);
    queueSend(write);
  }

  void completeWrite(WriteId id, WriteResponse response) {
    Write write = writes.isEmpty() ? null : writes.remove(WriteHistory.hashWriteId(id));
    if (write == null) {
      return;
    }
    if (write.mayBeApplied && response.getOutcome() == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED) {
      failWrite(write, "the write has left the retry history");
    } else {
      write.callers.forEach(caller -> caller.deliverResult(response));
    }
  }

  void onEvidenceReset() {
    writes.values().forEach(write -> write.mayBeApplied = true);
  }

  void resendAll() {
    writes.values().forEach(this::queueSend);
  }

  void tick(boolean isHealthy) {
    long now = loop.getNanoTime();
    if (!scanPacer.tryStartScan(writes.size(), now)) {
      return;
    }
    for (Write write : listWritesToScan(now)) {
      long timeout = write.wasSent && isHealthy ? TIMEOUT_NANOS : UNSENT_TIMEOUT_NANOS;
      if (now - write.arrivalNanos > timeout || write.isCancelled()) {
        writes.remove(WriteHistory.hashWriteId(write.getRequest().getId()));
        failWrite(write, "no root leader committed the write in time");
      } else if (now - write.resendNanos >= 0) {
        if (write.callers.isEmpty()) {
          writes.remove(WriteHistory.hashWriteId(write.getRequest().getId()));
        } else if (now - write.arrivalNanos > UNSENT_TIMEOUT_NANOS
            && lacksPreviousWrite(write.getRequest())) {
          // It stays for a while without callers, so that its successors wait for its retry.
          failWrite(write, "a write in previous_sequences has not arrived");
          write.resendNanos = now + UNSENT_TIMEOUT_NANOS;
        } else {
          queueSend(write);
        }
      }
    }
  }

  /** The writes are in arrival order. At a high rate, nearly all end before a resend is due. */
  private List<Write> listWritesToScan(long now) {
    List<Write> scanned = new ArrayList<>();
    for (Write write : writes.values()) {
      if (scanned.size() >= MIN_SCAN_COUNT && now - write.arrivalNanos < FIRST_RESEND_NANOS) {
        break;
      }
      scanned.add(write);
    }
    return scanned;
  }

  /** Only the client knows whether such a write has failed, and its retry then omits it. */
  private boolean lacksPreviousWrite(WriteRequest request) {
    return IntStream.range(0, request.getPreviousSequencesCount())
        .mapToObj(index -> WriteSequencer.getPreviousId(request, index))
        .anyMatch(id -> !writes.containsKey(WriteHistory.hashWriteId(id)) && !hasResult.test(id));
  }

  private static void failWrite(Write write, String message) {
    RequestException error =
        new RequestException(
            write.wasSent ? ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN : ErrorCode.ERROR_CODE_UNAVAILABLE,
            message);
    write.callers.forEach(caller -> caller.failWrite(error));
    write.callers.clear();
  }

  private void queueSend(Write write) {
    if (unsent.isEmpty()) {
      loop.execute(this::sendWrites);
    }
    unsent.add(write);
  }

  private void sendWrites() {
    long now = loop.getNanoTime();
    List<Write> queued = unsent.stream().filter(write -> !write.callers.isEmpty()).toList();
    unsent.clear();
    for (int start = 0, end = 0; start < queued.size(); start = end) {
      LoggedWrites.Builder message = LoggedWrites.newBuilder();
      for (long bytes = 0; end < queued.size() && bytes < MAX_MESSAGE_BYTES; end++) {
        message.addWrites(queued.get(end).encoded);
        bytes += queued.get(end).encoded.getSerializedSize();
      }
      if (!sender.test(message.build())) {
        return;
      }
      for (Write write : queued.subList(start, end)) {
        write.wasSent = true;
        write.resendNanos = now + Math.max(FIRST_RESEND_NANOS, (now - write.arrivalNanos) / 2);
      }
    }
  }
}
