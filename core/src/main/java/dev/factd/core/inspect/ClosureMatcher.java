package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Searches closures for an entry. It tests the entries of each shared segment at most once. */
public final class ClosureMatcher {
  // The cost of loading a segment, and of a binary search, in tested entries.
  private static final int SEARCH_COST = 16;

  /** Tests an entry. {@code encodedVersion} is for {@link Closure#decodeVersion}. */
  public interface EntryPredicate {
    boolean testEntry(long hash, long encodedVersion);
  }

  /** A segment without a matching entry, and its references that have no result yet. */
  private static final class Frame {
    final long segmentId;
    final LongArrayList childIds = new LongArrayList();
    Dependence dependence = Dependence.INDEPENDENT;

    Frame(long segmentId) {
      this.segmentId = segmentId;
    }
  }

  private final SegmentStore segments;
  private final EntryPredicate predicate;
  private final long @Nullable [] keyHashes;
  private final StepBudget budget;

  // The results of segments with their descendants. A missing segment may be logged again, so an
  // unknown result lasts for one closure.
  private final LongSet matchingSegmentIds = new LongOpenHashSet();
  private final LongSet otherSegmentIds = new LongOpenHashSet();
  private LongSet unknownSegmentIds = new LongOpenHashSet(0);

  // The stack of the depth-first search. A segment never changes, so any later call can resume it.
  private final ArrayDeque<Frame> path = new ArrayDeque<>();

  public ClosureMatcher(SegmentStore segments, EntryPredicate predicate) {
    this(segments, predicate, null, StepBudget.createUnlimited());
  }

  /** Unless {@code keyHashes} is null, it has every hash that {@code predicate} can accept. */
  ClosureMatcher(
      SegmentStore segments,
      EntryPredicate predicate,
      long @Nullable [] keyHashes,
      StepBudget budget) {
    this.segments = segments;
    this.predicate = predicate;
    this.keyHashes = keyHashes;
    this.budget = budget;
  }

  /** The result is UNKNOWN if no entry matches, and the shard has dropped one of the segments. */
  public Dependence matchClosure(Closure closure) {
    Dependence dependence =
        hasMatchingEntry(closure) ? Dependence.DEPENDENT : Dependence.INDEPENDENT;
    for (int index = 0;
        index < closure.getSegmentCount() && dependence.compareTo(Dependence.UNFINISHED) < 0;
        index++) {
      dependence = dependence.or(matchSegment(closure.getSegmentId(index)));
    }
    if (dependence != Dependence.UNFINISHED && !unknownSegmentIds.isEmpty()) {
      unknownSegmentIds = new LongOpenHashSet(0);
    }
    return dependence;
  }

  boolean hasMatchingEntry(Closure closure) {
    if (keyHashes != null && (long) keyHashes.length * SEARCH_COST < closure.getEntryCount()) {
      budget.addCost((long) keyHashes.length * SEARCH_COST);
      if (Arrays.stream(keyHashes).allMatch(hash -> closure.findEntry(hash) < 0)) {
        return false;
      }
    }
    budget.addCost(closure.getEntryCount());
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      if (predicate.testEntry(closure.getHash(index), versions.readVarint())) {
        return true;
      }
    }
    return false;
  }

  /** Searches at least one new segment, whatever the budget. */
  private Dependence matchSegment(long rootId) {
    Dependence result = getResult(rootId);
    while (result == Dependence.UNFINISHED) {
      Frame frame = path.peek();
      if (frame != null && (frame.childIds.isEmpty() || frame.dependence == Dependence.DEPENDENT)) {
        recordResult(path.pop().segmentId, frame.dependence);
      } else if (frame != null && getResult(frame.childIds.topLong()) != Dependence.UNFINISHED) {
        frame.dependence = frame.dependence.or(getResult(frame.childIds.popLong()));
      } else {
        searchSegment(frame == null ? rootId : frame.childIds.topLong());
        if (budget.isExhausted()) {
          return Dependence.UNFINISHED;
        }
      }
      result = getResult(rootId);
    }
    return result;
  }

  private void searchSegment(long segmentId) {
    budget.addCost(SEARCH_COST);
    byte[] encoding = segments.get(segmentId);
    Closure segment = encoding == null ? null : new Closure(encoding, 0);
    if (segment == null) {
      recordResult(segmentId, Dependence.UNKNOWN);
    } else if (hasMatchingEntry(segment)) {
      recordResult(segmentId, Dependence.DEPENDENT);
    } else {
      Frame frame = new Frame(segmentId);
      for (int index = 0; index < segment.getSegmentCount(); index++) {
        frame.childIds.add(segment.getSegmentId(index));
      }
      path.push(frame);
    }
  }

  private void recordResult(long segmentId, Dependence dependence) {
    switch (dependence) {
      case DEPENDENT -> matchingSegmentIds.add(segmentId);
      case INDEPENDENT -> otherSegmentIds.add(segmentId);
      default -> unknownSegmentIds.add(segmentId);
    }
  }

  private Dependence getResult(long segmentId) {
    if (matchingSegmentIds.contains(segmentId)) {
      return Dependence.DEPENDENT;
    }
    if (otherSegmentIds.contains(segmentId)) {
      return Dependence.INDEPENDENT;
    }
    return unknownSegmentIds.contains(segmentId) ? Dependence.UNKNOWN : Dependence.UNFINISHED;
  }
}
