package dev.factd.core.backup;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The versions of a backup's facts, and the versions of input facts that their commits read. One
 * thread uses it.
 *
 * <p>Shards are captured at different moments, so a commit may have read a version that the backup
 * lacks. Such a commit is <em>dangling</em>, and so is one that read a dangling commit. Its closure
 * cannot reveal that, and early cutoff would keep its value, so a restore gives it a stale mark.
 */
final class InputGraph {
  private static final int NO_EDGE = -1;

  private final Long2LongOpenHashMap versions = new Long2LongOpenHashMap();

  // The edges of each input form a linked list through three parallel lists.
  private final Long2IntOpenHashMap firstEdges = new Long2IntOpenHashMap();
  private final IntArrayList nextEdges = new IntArrayList();
  private final LongArrayList dependentHashes = new LongArrayList();
  private final LongArrayList readVersions = new LongArrayList();

  InputGraph() {
    firstEdges.defaultReturnValue(NO_EDGE);
  }

  void addFact(long hash, FactRecord record) {
    // Facts of two shards may share a hash. The lower version marks more commits, never fewer.
    versions.mergeLong(hash, record.isCommitted() ? record.getVersion() : 0, Math::min);
    if (!record.isCommitted()) {
      return;
    }
    for (InputRef input : record.getInputs()) {
      if (input.isFact()) {
        nextEdges.add(firstEdges.put(input.getHash(), nextEdges.size()));
        dependentHashes.add(hash);
        readVersions.add(input.getVersion());
      }
    }
  }

  /** Returns the hashes of the facts whose commits are dangling. */
  LongSet findDanglingFacts() {
    LongSet danglingHashes = new LongOpenHashSet();
    LongArrayList stack = new LongArrayList(firstEdges.keySet());
    while (!stack.isEmpty()) {
      long inputHash = stack.popLong();
      long firstLostVersion =
          versions.get(inputHash) + (danglingHashes.contains(inputHash) ? 0 : 1);
      for (int edge = firstEdges.get(inputHash); edge != NO_EDGE; edge = nextEdges.getInt(edge)) {
        long dependentHash = dependentHashes.getLong(edge);
        if (readVersions.getLong(edge) >= firstLostVersion && danglingHashes.add(dependentHash)) {
          stack.push(dependentHash);
        }
      }
    }
    return danglingHashes;
  }
}
