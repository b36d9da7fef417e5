package dev.factd.core.root;

import dev.factd.protocol.Change;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the writes of one entry whose changes a later write of that entry replaces. The last change
 * of a key decides its final row, whether or not that change or an earlier one alters the row.
 */
final class OverwriteDetector {
  private record AppliedChange(int writeIndex, long hash, Change change) {}

  private final List<AppliedChange> changes = new ArrayList<>();

  /** Call in the order of application. */
  void addChange(int writeIndex, long hash, Change change) {
    // An invalidation replaces nothing, and every later change of its fact has its effect too.
    if (!change.hasInvalidateFact()) {
      changes.add(new AppliedChange(writeIndex, hash, change));
    }
  }

  BitSet findOverwrittenIndexes() {
    BitSet indexes = new BitSet();
    if (changes.isEmpty() || changes.getFirst().writeIndex() == changes.getLast().writeIndex()) {
      return indexes;
    }
    Long2ObjectMap<AppliedChange> lastChanges = new Long2ObjectOpenHashMap<>(changes.size());
    for (AppliedChange applied : changes.reversed()) {
      AppliedChange last = lastChanges.putIfAbsent(applied.hash(), applied);
      if (last != null
          && last.writeIndex() != applied.writeIndex()
          && !hasSameEffect(applied.change(), last.change())) {
        indexes.set(applied.writeIndex());
      }
    }
    return indexes;
  }

  private static boolean hasSameEffect(Change earlier, Change last) {
    if (earlier.hasSetFunctionVersion()) {
      return earlier.getSetFunctionVersion().getVersion()
          == last.getSetFunctionVersion().getVersion();
    }
    // Only one put of a revision gets the record's version.
    return !earlier.hasPut() && earlier.equals(last);
  }
}
