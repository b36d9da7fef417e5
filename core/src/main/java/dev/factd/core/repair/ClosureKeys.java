package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;

/** The keys of several closures and of their segments, up to a limit. */
final class ClosureKeys {
  /** Their hashes then take 2 MiB of a message. */
  static final int MAX_COUNT = 1 << 18;

  private final LongSet hashes = new LongOpenHashSet();
  private final LongSet visitedSegmentIds = new LongOpenHashSet();
  private final LongConsumer onNewKey;

  ClosureKeys(LongConsumer onNewKey) {
    this.onNewKey = onNewKey;
  }

  LongSet getHashes() {
    return hashes;
  }

  /** Whether keys may have been left out. */
  boolean isFull() {
    return hashes.size() >= MAX_COUNT;
  }

  void addKey(long hash) {
    if (!isFull() && hashes.add(hash)) {
      onNewKey.accept(hash);
    }
  }

  void addRecord(FactRecord record, SegmentStore segments) {
    addKey(record.getHash());
    addClosure(new ClosureBuilder().expandClosure(record), segments);
  }

  void addClosure(Closure closure, SegmentStore segments) {
    addEntries(closure);
    // A segment that is missing belongs to an obsolete commit, and a later commit has its keys.
    segments.visitSegments(
        closure,
        segmentId -> !isFull() && visitedSegmentIds.add(segmentId),
        (_, encoding) -> addEntries(new Closure(encoding, 0)));
  }

  /** Lets a long repair forget the ids of segments, which change with every commit. */
  void forgetSegments() {
    visitedSegmentIds.clear();
  }

  private void addEntries(Closure closure) {
    for (int index = 0; index < closure.getEntryCount(); index++) {
      addKey(closure.getHash(index));
    }
  }
}
