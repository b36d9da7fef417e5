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
import java.util.List;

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
   * Returns the keys that the entry's applied writes name. {@code responses} is parallel to them. A
   * retry of a write that an earlier entry has applied does not count.
   */
  static long[] collectWrittenHashes(
      long revision, List<WriteRequest> requests, List<WriteResponse> responses) {
    LongSet hashes = new LongOpenHashSet();
    for (int index = 0; index < responses.size(); index++) {
      if (responses.get(index).getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
          && Revisions.getEntryRevision(responses.get(index)) == revision) {
        for (Change change : requests.get(index).getChangesList()) {
          if (hasDependents(change)) {
            hashes.add(getHash(change));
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
