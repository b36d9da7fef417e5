package dev.factd.core.root;

import dev.factd.core.admission.FairQueue;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The writes that wait at the root leader for room in an entry. Clients get equal shares of the
 * bytes, and each keeps its order. Runs on the node loop.
 */
final class WriteBacklog {
  private static final int QUANTUM_BYTES = 4096;

  private record DelayedAction(long dueBytes, Runnable action) {}

  private final Consumer<FlatWrite> sink;
  private final FairQueue<FlatWrite> writes =
      new FairQueue<>(QUANTUM_BYTES, FlatWrite::getSerializedSize);
  private final ArrayDeque<DelayedAction> actions = new ArrayDeque<>();
  private long releasedBytes;
  private long heapBytes;

  WriteBacklog(Consumer<FlatWrite> sink) {
    this.sink = sink;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  long getByteCount() {
    return writes.getTotalCost();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  boolean hasWrite(long clientId) {
    return writes.getClientCost(clientId) > 0;
  }

  void addWrite(FlatWrite write) {
    heapBytes += write.estimateHeapBytes();
    if (write.getKeyHashCount() == 0 && !write.hasStage() && write.getConditions().isEmpty()) {
      // A node takes the completion of an empty write as that of its whole window.
      runAfterBacklog(() -> passWrite(write));
    } else {
      writes.addItem(write.getId().getClientId(), write);
    }
  }

  /** Runs {@code action} once as many bytes have left as the backlog has now. */
  void runAfterBacklog(Runnable action) {
    if (isEmpty()) {
      action.run();
    } else {
      actions.add(new DelayedAction(releasedBytes + getByteCount(), action));
    }
  }

  /** Passes the next write to the sink. The backlog must not be empty. */
  void releaseWrite() {
    FlatWrite write = writes.removeItem();
    releasedBytes += write.getSerializedSize();
    passWrite(write);
    while (!actions.isEmpty() && actions.element().dueBytes() <= releasedBytes) {
      actions.remove().action().run();
    }
  }

  private void passWrite(FlatWrite write) {
    heapBytes -= write.estimateHeapBytes();
    sink.accept(write);
  }
}
