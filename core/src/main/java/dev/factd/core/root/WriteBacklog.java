package dev.factd.core.root;

import dev.factd.core.admission.FairQueue;
import dev.factd.core.wire.Expiry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The writes that wait at the root leader for room in an entry. Clients get equal shares of the
 * bytes, and each keeps its order. Runs on the node loop.
 */
final class WriteBacklog {
  private static final int QUANTUM_BYTES = 4096;

  /** A queued write is unacknowledged, and may not renew the record, which lookups still see. */
  private static final long MAX_EXPIRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record QueuedWrite(long sequence, FlatWrite write) {}

  private record EmptyWrite(long dueBytes, FlatWrite write) {}

  private final Consumer<FlatWrite> sink;
  private final Consumer<List<Expiry>> expirySink;
  private final FairQueue<QueuedWrite> writes =
      new FairQueue<>(QUANTUM_BYTES, queued -> queued.write().getSerializedSize());
  private final ArrayDeque<EmptyWrite> emptyWrites = new ArrayDeque<>();

  // Has the writes before indexedSequence. Only expiries advance that, so other loads pay nothing.
  private final QueuedKeys keys = new QueuedKeys();
  private long indexedSequence;
  private long nextSequence;

  // The expiries that the present call has released.
  private List<Expiry> dueExpiries = new ArrayList<>();

  private long releasedBytes;
  private long heapBytes;

  WriteBacklog(Consumer<FlatWrite> sink, Consumer<List<Expiry>> expirySink) {
    this.sink = sink;
    this.expirySink = expirySink;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  long getByteCount() {
    return writes.getTotalCost();
  }

  long getHeapBytes() {
    return heapBytes + keys.getHeapBytes();
  }

  boolean hasWrite(long clientId) {
    return writes.getClientCost(clientId) > 0;
  }

  void addWrite(FlatWrite write) {
    heapBytes += write.estimateHeapBytes();
    if (write.getKeyHashCount() > 0 || write.hasStage() || !write.getConditions().isEmpty()) {
      writes.addItem(write.getId().getClientId(), new QueuedWrite(nextSequence++, write));
    } else if (isEmpty()) {
      passWrite(write);
    } else {
      // A node takes the completion of an empty write as that of its whole window.
      emptyWrites.add(new EmptyWrite(releasedBytes + getByteCount(), write));
    }
  }

  /** Passes each expiry to its sink after the queued writes that may renew its record. */
  void addExpiries(List<Expiry> expiries, long nowNanos) {
    writes.forEachNewestItem(
        queued -> queued.sequence() >= indexedSequence, queued -> keys.addWrite(queued.write()));
    indexedSequence = nextSequence;
    long timeoutNanos = nowNanos + MAX_EXPIRY_DELAY_NANOS;
    keys.runAfterKey(
        QueuedKeys.STAGED_KEY_HASH,
        indexedSequence,
        timeoutNanos,
        () -> expiries.forEach(expiry -> addExpiry(expiry, timeoutNanos)));
    passDueExpiries();
  }

  private void addExpiry(Expiry expiry, long timeoutNanos) {
    keys.runAfterKey(
        expiry.getKeyHash(), indexedSequence, timeoutNanos, () -> dueExpiries.add(expiry));
  }

  /** Passes the expiries that have waited for {@link #MAX_EXPIRY_DELAY_NANOS}. */
  void passTimedOutExpiries(long nowNanos) {
    keys.runTimedOutActions(nowNanos);
    passDueExpiries();
  }

  /** Passes the next write to the sink. The backlog must not be empty. */
  void releaseWrite() {
    QueuedWrite next = writes.removeItem();
    releasedBytes += next.write().getSerializedSize();
    passWrite(next.write());
    if (next.sequence() < indexedSequence) {
      keys.removeWrite(next.write(), next.sequence());
      passDueExpiries();
    }
    while (!emptyWrites.isEmpty() && emptyWrites.element().dueBytes() <= releasedBytes) {
      passWrite(emptyWrites.remove().write());
    }
  }

  private void passWrite(FlatWrite write) {
    heapBytes -= write.estimateHeapBytes();
    sink.accept(write);
  }

  private void passDueExpiries() {
    if (!dueExpiries.isEmpty()) {
      List<Expiry> expiries = dueExpiries;
      dueExpiries = new ArrayList<>();
      expirySink.accept(expiries);
    }
  }
}
