package dev.factd.core.repair.policy;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue for many elements with few distinct ranks: the lowest rank first, then in
 * insertion order. It deletes lazily, by dropping the elements that are no longer live.
 */
final class RankedQueue<E> {
  // Each changed key has a queue, and an empty red-black tree takes 0.5 KiB more.
  private final Long2ObjectSortedMap<ArrayDeque<E>> buckets = new Long2ObjectAVLTreeMap<>();
  private final Predicate<E> isLive;

  RankedQueue(Predicate<E> isLive) {
    this.isLive = isLive;
  }

  void addElement(long rank, E element) {
    // Under overload the highest ranks are never reached, and would keep their elements for ever.
    if (!buckets.isEmpty() && buckets.lastLongKey() > rank) {
      peekBucket(buckets.lastLongKey());
    }
    buckets.computeIfAbsent(rank, _ -> new ArrayDeque<>(4)).add(element);
  }

  /** Keeps only the first occurrence of each live element. */
  void removeDuplicates() {
    Set<E> seen = new ReferenceOpenHashSet<>();
    for (ArrayDeque<E> bucket : buckets.values()) {
      bucket.removeIf(element -> !isLive.test(element) || !seen.add(element));
    }
    buckets.values().removeIf(ArrayDeque::isEmpty);
  }

  /** Empties the queue, and returns its live elements. */
  List<E> removeAll() {
    List<E> elements =
        buckets.values().stream().flatMap(ArrayDeque::stream).filter(isLive).toList();
    buckets.clear();
    return elements;
  }

  @Nullable E peekFirst() {
    E first = null;
    while (first == null && !buckets.isEmpty()) {
      first = peekBucket(buckets.firstLongKey());
    }
    return first;
  }

  /** Returns the elements with the rank of {@link #peekFirst}, beginning with that one. */
  ArrayDeque<E> getFirstBucket() {
    return buckets.get(buckets.firstLongKey());
  }

  private @Nullable E peekBucket(long rank) {
    ArrayDeque<E> bucket = buckets.get(rank);
    while (!bucket.isEmpty() && !isLive.test(bucket.element())) {
      bucket.remove();
    }
    if (bucket.isEmpty()) {
      buckets.remove(rank);
    }
    return bucket.peek();
  }
}
