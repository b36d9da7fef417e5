package dev.factd.core.root;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** Hashes the key that a change writes. */
final class Changes {
  // Hold policies have no rows, so they take the namespace that the evidence table lacks.
  static final int HOLD_POLICY = KeyHash.SEGMENT;

  private Changes() {}

  static long getFormatOneHash(Change change) {
    return change.hasSetHoldPolicy()
        ? KeyHash.of(KeyHash.FUNCTION, ChangeKeys.getKey(change))
        : getHash(change);
  }

  /**
   * Returns the keys that the entry's applied writes name. A retry of a write that an earlier entry
   * has applied does not count.
   */
  static long[] collectWrittenHashes(long revision, RootState.Applied applied) {
    LongSet hashes = new LongOpenHashSet(applied.changedHashes().size());
    for (int index = 0; index < applied.responses().size(); index++) {
      WriteResponse response = applied.responses().get(index);
      if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
          && Revisions.getEntryRevision(response) == revision) {
        long[] writeHashes = applied.hashesByWrite().get(index);
        for (int position = 0; position < writeHashes.length; position++) {
          if (hasDependents(applied.requests().get(index).getChanges(position))) {
            hashes.add(writeHashes[position]);
          }
        }
      }
    }
    return hashes.toLongArray();
  }

  private static boolean hasDependents(Change change) {
    return change.hasChangeRollout()
        ? change.getChangeRollout().getAction() == RolloutAction.ROLLOUT_ACTION_ABORT
        : !change.hasSetHoldPolicy();
  }

  /** Returns those of the write's {@code changedHashes} that one of its conditions tests. */
  static LongSet selectTestedHashes(WriteRequest request, long[] changedHashes) {
    LongSet tested = new LongOpenHashSet();
    for (Condition condition : request.getConditionsList()) {
      tested.add(KeyHash.of(KeyHash.EVIDENCE, condition.getKey()));
    }
    return LongOpenHashSet.toSet(Arrays.stream(changedHashes).filter(tested::contains));
  }

  static long getHash(Change change) {
    int kind = change.hasSetHoldPolicy() ? HOLD_POLICY : ChangeKeys.getKind(change).getNumber();
    return KeyHash.of(kind, ChangeKeys.getKey(change));
  }
}
