package dev.factd.core.shard;

import java.util.ArrayDeque;
import java.util.function.Function;

/**
 * A queue in which urgent elements overtake those of other streams, but cannot starve them. The
 * elements of one stream keep their order. One thread uses an instance.
 */
final class StreamPriorityQueue<E> {
  /** After this many removals that overtook it, the oldest normal element becomes urgent. */
  static final int MAX_OVERTAKE_COUNT = 7;

  private final Function<E, Object> streamGetter;
  private final ArrayDeque<E> urgent = new ArrayDeque<>();
  private final ArrayDeque<E> normal = new ArrayDeque<>();
  private int overtakeCount;

  StreamPriorityQueue(Function<E, Object> streamGetter) {
    this.streamGetter = streamGetter;
  }

  void add(E element, boolean isUrgent) {
    normal.add(element);
    if (isUrgent) {
      Object stream = streamGetter.apply(element);
      normal.removeIf(other -> streamGetter.apply(other).equals(stream) && urgent.add(other));
    }
  }

  boolean isEmpty() {
    return urgent.isEmpty() && normal.isEmpty();
  }

  E remove() {
    if (urgent.isEmpty()) {
      overtakeCount = 0;
      return normal.remove();
    }
    if (!normal.isEmpty() && ++overtakeCount == MAX_OVERTAKE_COUNT) {
      overtakeCount = 0;
      urgent.add(normal.remove());
    }
    return urgent.remove();
  }
}
