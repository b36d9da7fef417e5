package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Finds a tombstone that makes a closure stale. It caches results, so it serves one sweep. */
final class TombstoneFinder {
  private final EvidenceTable evidence;
  private final SegmentStore segments;
  private final Long2LongOpenHashMap keyHashesBySegmentId = new Long2LongOpenHashMap();
  private long foundHash;

  TombstoneFinder(EvidenceTable evidence, SegmentStore segments) {
    this.evidence = evidence;
    this.segments = segments;
  }

  /** Returns the hash of the tombstone's key, or 0. Segments are not searched. */
  long findInEntries(Closure closure) {
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      if (evidence.getVersion(hash) > Closure.decodeVersion(versions.readVarint())
          && evidence.isTombstone(hash)) {
        return hash;
      }
    }
    return 0;
  }

  /** Like {@link #findInEntries}, and searches the stale segments too. */
  long findInClosure(Closure closure) {
    foundHash = findInEntries(closure);
    LongSet visitedIds = new LongOpenHashSet();
    segments.visitSegments(
        closure,
        id -> {
          if (foundHash == 0) {
            foundHash = keyHashesBySegmentId.get(id);
          }
          return foundHash == 0
              && !keyHashesBySegmentId.containsKey(id)
              && !segments.isSegmentCurrent(id)
              && visitedIds.add(id);
        },
        (id, encoding) -> {
          foundHash = findInEntries(new Closure(encoding, 0));
          if (foundHash != 0) {
            keyHashesBySegmentId.put(id, foundHash);
          }
        });
    if (foundHash == 0) {
      visitedIds.forEach(id -> keyHashesBySegmentId.put(id, 0));
    }
    return foundHash;
  }
}
