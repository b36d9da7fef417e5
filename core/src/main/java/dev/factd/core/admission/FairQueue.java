package dev.factd.core.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the items of each client in order, and gives the clients equal shares of the dequeued cost,
 * by deficit round robin. Not thread-safe.
 */
public final class FairQueue<T> {
  private static final class Flow<T> {
    final long clientId;
    final ArrayDeque<T> items = new ArrayDeque<>(2);
    long cost;
    long credit;

    Flow(long clientId, long credit) {
      this.clientId = clientId;
      this.credit = credit;
    }
  }

  private final long quantum;
  private final ToLongFunction<T> costFunction;
  // Both hold exactly the flows that have an item. The first of the ring is served next.
  private final Long2ObjectOpenHashMap<Flow<T>> flowsByClient = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Flow<T>> ring = new ArrayDeque<>();
  private long totalCost;

  /** {@code quantum} is the cost that each client may dequeue in one round. */
  public FairQueue(long quantum, ToLongFunction<T> costFunction) {
    this.quantum = quantum;
    this.costFunction = costFunction;
  }

  public boolean isEmpty() {
    return ring.isEmpty();
  }

  public int getClientCount() {
    return ring.size();
  }

  public long getTotalCost() {
    return totalCost;
  }

  public long getClientCost(long clientId) {
    Flow<T> flow = flowsByClient.get(clientId);
    return flow == null ? 0 : flow.cost;
  }

  /** Returns the oldest item of {@code clientId}, or else that of the client that is next. */
  public @Nullable T peekOldestItem(long clientId) {
    Flow<T> flow = flowsByClient.getOrDefault(clientId, ring.peek());
    return flow == null ? null : flow.items.element();
  }

  public void addItem(long clientId, T item) {
    Flow<T> flow = flowsByClient.get(clientId);
    if (flow == null) {
      flow = new Flow<>(clientId, quantum);
      flowsByClient.put(clientId, flow);
      ring.add(flow);
    }
    long cost = costFunction.applyAsLong(item);
    flow.items.add(item);
    flow.cost += cost;
    totalCost += cost;
  }

  /** Returns the item that {@link #removeItem} would return. The queue must not be empty. */
  public T peekItem() {
    // Credit never becomes negative, since a flow that becomes empty would lose its debt.
    while (ring.element().credit < costFunction.applyAsLong(ring.element().items.element())) {
      Flow<T> flow = ring.remove();
      flow.credit += quantum;
      ring.add(flow);
    }
    return ring.element().items.element();
  }

  /** The queue must not be empty. */
  public T removeItem() {
    T item = peekItem();
    Flow<T> flow = ring.element();
    flow.credit -= removeOldestItem(flow);
    if (flow.items.isEmpty()) {
      ring.remove();
    }
    return item;
  }

  /** Visits the items of each client, newest first, for as long as they pass {@code filter}. */
  public void forEachNewestItem(Predicate<T> filter, Consumer<T> consumer) {
    for (Flow<T> flow : ring) {
      for (T item : flow.items.reversed()) {
        if (!filter.test(item)) {
          break;
        }
        consumer.accept(item);
      }
    }
  }

  /** Removes the oldest item of each client for as long as it passes {@code filter}. */
  public void removeOldestItemsIf(Predicate<T> filter) {
    for (Flow<T> flow : ring) {
      while (!flow.items.isEmpty() && filter.test(flow.items.element())) {
        removeOldestItem(flow);
      }
    }
    ring.removeIf(flow -> flow.items.isEmpty());
  }

  /** Returns the cost of the item. */
  private long removeOldestItem(Flow<T> flow) {
    long cost = costFunction.applyAsLong(flow.items.remove());
    flow.cost -= cost;
    totalCost -= cost;
    if (flow.items.isEmpty()) {
      flowsByClient.remove(flow.clientId);
    }
    return cost;
  }
}
