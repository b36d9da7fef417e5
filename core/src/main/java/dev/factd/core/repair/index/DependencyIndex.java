package dev.factd.core.repair.index;

import com.google.common.primitives.Longs;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the facts that may depend on a key, directly or through closure segments. */
public final class DependencyIndex {
  /** Keys that the dependents of a failed input share. They are indexed once, like a segment. */
  private static final class InheritedKeys {
    final List<Long> keyHashes;
    final long segmentId;
    int referenceCount;
    // The value of generation when the keys were last indexed.
    int indexedGeneration = -1;

    InheritedKeys(List<Long> keyHashes, long segmentId) {
      this.keyHashes = keyHashes;
      this.segmentId = segmentId;
    }
  }

  private final LeaderTerm term;
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final Map<List<Long>, InheritedKeys> inheritedKeys = new HashMap<>();
  private long inheritedKeysCounter;
  // Counts the calls to clear.
  private int generation;
  private volatile ReverseIndex factIndex = new ReverseIndex(0);
  private volatile ReverseIndex segmentIndex = new ReverseIndex(0);

  public DependencyIndex(LeaderTerm term) {
    this.term = term;
  }

  public void indexFact(long hash, @Nullable Closure previous, @Nullable Closure next) {
    factIndex.update(hash, previous, next);
  }

  public void indexSegment(long segmentId, @Nullable Closure previous, @Nullable Closure next) {
    segmentIndex.update(segmentId, previous, next);
  }

  /**
   * Makes the fact a dependent of {@code keyHashes} until {@link #removeInheritedKeys}. Returns an
   * equal list that all such facts share.
   */
  public List<Long> addInheritedKeys(long factHash, List<Long> keyHashes) {
    if (keyHashes.isEmpty()) {
      return List.of();
    }
    InheritedKeys keys =
        inheritedKeys.computeIfAbsent(
            keyHashes,
            _ ->
                new InheritedKeys(
                    keyHashes,
                    KeyHash.of(KeyHash.SEGMENT, Longs.toByteArray(++inheritedKeysCounter))));
    keys.referenceCount++;
    restoreInheritedKeys(factHash, keys.keyHashes);
    return keys.keyHashes;
  }

  /** Repeats the postings of {@link #addInheritedKeys} after {@link #clear}. */
  public void restoreInheritedKeys(long factHash, List<Long> keyHashes) {
    InheritedKeys keys = inheritedKeys.get(keyHashes);
    if (keys != null) {
      if (keys.indexedGeneration != generation) {
        keys.indexedGeneration = generation;
        indexSegment(keys.segmentId, null, createSegment(keys));
      }
      indexFact(factHash, null, createReference(keys));
    }
  }

  public void removeInheritedKeys(long factHash, List<Long> keyHashes) {
    InheritedKeys keys = inheritedKeys.get(keyHashes);
    if (keys != null) {
      indexFact(factHash, createReference(keys), null);
      if (--keys.referenceCount == 0) {
        inheritedKeys.remove(keyHashes);
        indexSegment(keys.segmentId, createSegment(keys), null);
      }
    }
  }

  private Closure createSegment(InheritedKeys keys) {
    keys.keyHashes.forEach(hash -> closureBuilder.addEntry(hash, 0));
    return closureBuilder.takeClosure();
  }

  private Closure createReference(InheritedKeys keys) {
    closureBuilder.addSegment(keys.segmentId);
    return closureBuilder.takeClosure();
  }

  /** Any thread may call it, and gets a recent value. */
  public long getMemoryBytes() {
    return factIndex.getMemoryBytes() + segmentIndex.getMemoryBytes();
  }

  /** Logs and indexes a segment that this shard lacks. */
  public void addSegment(long segmentId, byte[] encoding) {
    term.log().openEntry().addSegment(segmentId, encoding);
    term.store().getSegments().addPending(segmentId, encoding);
    indexSegment(segmentId, null, new Closure(encoding, 0));
  }

  /** Adds the tags of the dependents of {@code keyHash}, and some others, to {@code output}. */
  public void collectDependentTags(long keyHash, IntArrayList output) {
    factIndex.collectOwnerTags(keyHash, output);
    IntArrayList segmentTags = new IntArrayList();
    segmentIndex.collectOwnerTags(keyHash, segmentTags);
    IntOpenHashSet seenTags = new IntOpenHashSet(segmentTags.size());
    while (!segmentTags.isEmpty()) {
      int tag = segmentTags.popInt();
      if (seenTags.add(tag)) {
        // Postings use only the tag, so pending segments need no table entry.
        long segmentId = (long) tag << 32;
        factIndex.collectOwnerTags(segmentId, output);
        segmentIndex.collectOwnerTags(segmentId, segmentTags);
      }
    }
  }

  boolean isMostlyObsolete() {
    return factIndex.isMostlyObsolete() || segmentIndex.isMostlyObsolete();
  }

  void clear() {
    generation++;
    factIndex = new ReverseIndex(8L * term.store().getTable().getSize());
    segmentIndex = new ReverseIndex(0);
  }
}
