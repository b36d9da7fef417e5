package dev.factd.core.root;

import com.google.common.collect.Iterables;
import dev.factd.core.admission.ScanPacer;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes of this node's clients. Each is sent to the root leader until this node applies it
 * from the log, which every node receives, so the leader sends no reply. Runs on the node loop.
 */
final class PendingWrites {
  private static final long FIRST_RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UNSENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS = 2 * ClosureHolds.MAX_HOLD_NANOS;
  // Up to this many writes are all scanned on every tick.
  private static final int MIN_SCAN_COUNT = 256;
  private static final long MAX_MESSAGE_BYTES = 1 << 20;

  private static final class Write {
    // Null after its removal, so that the queues of scans retain no request.
    @Nullable FlatWrite encoded;
    @Nullable WriteCaller caller;
    // The callers of further attempts.
    List<WriteCaller> laterCallers = List.of();
    final long arrivalNanos;
    boolean wasSent;
    // A snapshot may have hidden the entry that applied this write.
    boolean mayBeApplied;
    long resendNanos;

    Write(FlatWrite encoded, WriteCaller caller, long arrivalNanos) {
      this.encoded = encoded;
      this.caller = caller;
      this.arrivalNanos = arrivalNanos;
      this.resendNanos = arrivalNanos;
    }

    boolean isCancelled() {
      return caller != null
          && caller.isCancelled()
          && laterCallers.stream().allMatch(WriteCaller::isCancelled);
    }

    void clearCallers() {
      caller = null;
      laterCallers = List.of();
    }
  }

  private final EventLoop loop;
  private final ScanPacer scanPacer;
  private final Predicate<List<FlatWrite>> sender;
  private final Predicate<WriteId> hasResult;
  private final WriteIdMap<Write> writes = new WriteIdMap<>();
  // Together in arrival order, with removed writes. At a high rate, nearly all end while recent.
  private final List<Write> scannedWrites = new ArrayList<>();
  private final ArrayDeque<Write> recentWrites = new ArrayDeque<>();
  private final List<Write> unsent = new ArrayList<>();
  // The time at which the first of unsent was queued.
  private long queuedNanos;
  // The arrival of the last write that has completed without a hold, and the time of its entry.
  private long completedArrivalNanos;
  private long completionNanos;

  /** {@code sender} returns false if no root leader is known. */
  PendingWrites(EventLoop loop, Predicate<List<FlatWrite>> sender, Predicate<WriteId> hasResult) {
    this.loop = loop;
    this.sender = sender;
    this.hasResult = hasResult;
    this.scanPacer = new ScanPacer(loop.getNanoTime());
    completionNanos = loop.getNanoTime();
    completedArrivalNanos = completionNanos;
  }

  void addWrite(FlatWrite encoded, WriteCaller caller) {
    Write write = writes.get(encoded.getId());
    if (write == null || write.caller == null || write.encoded == null) {
      if (write != null) {
        write.encoded = null;
      }
      write = new Write(encoded, caller, unsent.isEmpty() ? loop.getNanoTime() : queuedNanos);
      writes.put(encoded.getId(), write);
      recentWrites.add(write);
    } else {
      if (!write.encoded.getPreviousSequences().equals(encoded.getPreviousSequences())) {
        write.encoded = encoded;
      }
      if (write.laterCallers.isEmpty()) {
        write.laterCallers = new ArrayList<>(1);
      }
      write.laterCallers.add(caller);
    }
    queueSend(write);
  }

  /** {@code responses} are parallel to {@code appliedWrites}. */
  void completeWrites(List<FlatWrite> appliedWrites, List<WriteResponse> responses) {
    long now = loop.getNanoTime();
    for (int index = 0; index < appliedWrites.size() && !writes.isEmpty(); index++) {
      Write write = writes.remove(appliedWrites.get(index).getId());
      if (write != null) {
        if (appliedWrites.get(index).getHeldMillis() == 0) {
          completedArrivalNanos = write.arrivalNanos;
          completionNanos = now;
        }
        completeWrite(write, responses.get(index));
      }
    }
  }

  private static void completeWrite(Write write, WriteResponse response) {
    write.encoded = null;
    if (write.mayBeApplied && response.getOutcome() == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED) {
      failWrite(write, "the write has left the retry history");
    } else if (write.caller != null) {
      write.caller.deliverResult(response);
      for (int index = 0; index < write.laterCallers.size(); index++) {
        write.laterCallers.get(index).deliverResult(response);
      }
      write.clearCallers();
    }
  }

  void onEvidenceReset() {
    Iterables.concat(scannedWrites, recentWrites).forEach(write -> write.mayBeApplied = true);
  }

  void resendAll() {
    for (Write write : Iterables.concat(scannedWrites, recentWrites)) {
      if (write.encoded != null) {
        queueSend(write);
      }
    }
  }

  void tick(boolean isHealthy) {
    long now = loop.getNanoTime();
    // While entries arrive, a write that is about as old as theirs is merely in flight.
    long inFlightNanos =
        now - completionNanos < FIRST_RESEND_NANOS
            ? Math.min(2 * (completionNanos - completedArrivalNanos), UNSENT_TIMEOUT_NANOS)
            : 0;
    if (!scanPacer.tryStartScan(scannedWrites.size(), now)) {
      return;
    }
    scannedWrites.removeIf(write -> write.encoded == null);
    for (Write write; (write = recentWrites.peek()) != null; recentWrites.remove()) {
      if (write.encoded != null) {
        if (recentWrites.size() + scannedWrites.size() > MIN_SCAN_COUNT
            && now - write.arrivalNanos < Math.max(FIRST_RESEND_NANOS, inFlightNanos)) {
          break;
        }
        scannedWrites.add(write);
      }
    }
    for (Write write : scannedWrites) {
      FlatWrite encoded = write.encoded;
      if (encoded != null) {
        checkWrite(write, encoded, isHealthy, now);
      }
    }
  }

  private void checkWrite(Write write, FlatWrite encoded, boolean isHealthy, long now) {
    long timeout = write.wasSent && isHealthy ? TIMEOUT_NANOS : UNSENT_TIMEOUT_NANOS;
    if (now - write.arrivalNanos > timeout || write.isCancelled()) {
      writes.remove(encoded.getId());
      write.encoded = null;
      failWrite(write, "no root leader committed the write in time");
    } else if (now - write.resendNanos >= 0) {
      if (write.caller == null) {
        writes.remove(encoded.getId());
        write.encoded = null;
      } else if (now - write.arrivalNanos > UNSENT_TIMEOUT_NANOS && lacksPreviousWrite(encoded)) {
        // It stays for a while without callers, so that its successors wait for its retry.
        failWrite(write, "a write in previous_sequences has not arrived");
        write.resendNanos = now + UNSENT_TIMEOUT_NANOS;
      } else {
        queueSend(write);
      }
    }
  }

  /** Only the client knows whether such a write has failed, and its retry then omits it. */
  private boolean lacksPreviousWrite(FlatWrite write) {
    for (int index = 0; index < write.getPreviousSequences().size(); index++) {
      WriteId id = WriteSequencer.getPreviousId(write, index);
      if (writes.get(id) == null && !hasResult.test(id)) {
        return true;
      }
    }
    return false;
  }

  private static void failWrite(Write write, String message) {
    if (write.caller == null) {
      return;
    }
    RequestException error =
        new RequestException(
            write.wasSent ? ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN : ErrorCode.ERROR_CODE_UNAVAILABLE,
            message);
    write.caller.failWrite(error);
    write.laterCallers.forEach(caller -> caller.failWrite(error));
    write.clearCallers();
  }

  private void queueSend(Write write) {
    if (unsent.isEmpty()) {
      queuedNanos = loop.getNanoTime();
      loop.execute(this::sendWrites);
    }
    unsent.add(write);
  }

  private void sendWrites() {
    long now = loop.getNanoTime();
    List<Write> queued = new ArrayList<>(unsent);
    unsent.clear();
    for (int start = 0, end = 0; start < queued.size(); start = end) {
      List<FlatWrite> message = new ArrayList<>();
      for (long bytes = 0; end < queued.size() && bytes < MAX_MESSAGE_BYTES; end++) {
        Write write = queued.get(end);
        if (write.caller != null && write.encoded != null) {
          message.add(write.encoded);
          bytes += write.encoded.getSerializedSize();
        }
      }
      if (message.isEmpty() || !sender.test(message)) {
        return;
      }
      for (int index = start; index < end; index++) {
        Write write = queued.get(index);
        if (write.caller != null) {
          write.wasSent = true;
          write.resendNanos = now + Math.max(FIRST_RESEND_NANOS, (now - write.arrivalNanos) / 2);
        }
      }
    }
  }
}
