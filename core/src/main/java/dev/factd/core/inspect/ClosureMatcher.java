package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/** Tests whether commits depend on some keys. It remembers the results for shared segments. */
final class ClosureMatcher {
  private final SegmentStore segments;
  private final LongPredicate isKeyHash;
  private final ClosureBuilder builder = new ClosureBuilder();
  private final LongSet matchingSegmentIds = new LongOpenHashSet();
  private final LongSet otherSegmentIds = new LongOpenHashSet();
  private boolean isFound;

  ClosureMatcher(SegmentStore segments, LongPredicate isKeyHash) {
    this.segments = segments;
    this.isKeyHash = isKeyHash;
  }

  /** Whether the record's last commit depends on one of the keys, which may be its own. */
  boolean matchesCommit(FactRecord record) {
    if (hasMatchingEntry(record.getListedClosure())) {
      return true;
    }
    record.addClosureTo(builder);
    Closure closure = builder.takeClosure();
    return hasMatchingEntry(closure) || hasMatchingSegment(closure);
  }

  /**
   * Checks a candidate of the reverse index. Only the index knows what an unsuccessful run read, so
   * it is trusted for a fact without a value.
   */
  boolean matchesCandidate(FactRecord record) {
    return !record.hasValue() || matchesCommit(record);
  }

  private boolean hasMatchingEntry(Closure closure) {
    for (int index = 0; index < closure.getEntryCount(); index++) {
      if (isKeyHash.test(closure.getHash(index))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasMatchingSegment(Closure closure) {
    LongSet visitedIds = new LongOpenHashSet();
    isFound = false;
    segments.visitSegments(
        closure,
        id -> {
          isFound |= matchingSegmentIds.contains(id);
          return !isFound && !otherSegmentIds.contains(id) && visitedIds.add(id);
        },
        (id, encoding) -> {
          if (hasMatchingEntry(new Closure(encoding, 0))) {
            isFound = true;
            matchingSegmentIds.add(id);
          }
        });
    if (!isFound) {
      otherSegmentIds.addAll(visitedIds);
    } else if (closure.getSegmentCount() == 1) {
      matchingSegmentIds.add(closure.getSegmentId(0));
    }
    return isFound;
  }
}
