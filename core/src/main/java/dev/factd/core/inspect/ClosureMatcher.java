package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Searches closures for an entry. It remembers the results for shared segments. */
public final class ClosureMatcher {
  /** Tests an entry. {@code encodedVersion} is for {@link Closure#decodeVersion}. */
  public interface EntryPredicate {
    boolean testEntry(long hash, long encodedVersion);
  }

  private final SegmentStore segments;
  private final EntryPredicate predicate;
  private final LongSet matchingSegmentIds = new LongOpenHashSet();
  private final LongSet otherSegmentIds = new LongOpenHashSet();
  private boolean isFound;

  public ClosureMatcher(SegmentStore segments, EntryPredicate predicate) {
    this.segments = segments;
    this.predicate = predicate;
  }

  /** The result is UNKNOWN if no entry matches, and the shard has dropped one of the segments. */
  public Dependence matchClosure(Closure closure) {
    if (hasMatchingEntry(closure)) {
      return Dependence.DEPENDENT;
    }
    return closure.getSegmentCount() == 0 ? Dependence.INDEPENDENT : matchSegments(closure);
  }

  boolean hasMatchingEntry(Closure closure) {
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      if (predicate.testEntry(closure.getHash(index), versions.readVarint())) {
        return true;
      }
    }
    return false;
  }

  private Dependence matchSegments(Closure closure) {
    LongSet visitedIds = new LongOpenHashSet();
    isFound = false;
    boolean hasAllSegments =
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
    if (isFound) {
      if (closure.getSegmentCount() == 1) {
        matchingSegmentIds.add(closure.getSegmentId(0));
      }
      return Dependence.DEPENDENT;
    }
    if (!hasAllSegments) {
      return Dependence.UNKNOWN;
    }
    otherSegmentIds.addAll(visitedIds);
    return Dependence.INDEPENDENT;
  }
}
