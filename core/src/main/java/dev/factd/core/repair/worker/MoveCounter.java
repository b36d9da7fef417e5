package dev.factd.core.repair.worker;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.MoveTotals;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.protocol.ValueSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the first values of a rollout's version with the previous ones, in one shard. Below
 * feature level 1, the counts are not logged, and cover only this term.
 */
public final class MoveCounter {
  private static final int MAX_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_BYTES = 256;

  final long rolloutRevision;
  private final List<ValueSample> samples = new ArrayList<>();
  private final MoveTotals unloggedMoves = new MoveTotals();

  MoveCounter(long rolloutRevision) {
    this.rolloutRevision = rolloutRevision;
  }

  /** A run of the new version has replaced {@code stored} by {@code value}. */
  public void recordCommit(
      FactRecord stored, ByteString value, long functionHash, LeaderTerm term) {
    EvidenceTable evidence = term.evidence();
    long movedRevision =
        evidence.getVersion(FunctionBuckets.getFactEntry(functionHash, stored.getHash()));
    if ((stored.isCommitted() ? stored.getValidatedRevision() : stored.getDefinitionRevision())
        >= movedRevision) {
      return;
    }
    boolean isChanged = !stored.isCommitted() || !stored.getValue().equals(value);
    MoveTotals.Counts move =
        new MoveTotals.Counts(rolloutRevision, isChanged ? 1 : 0, isChanged ? 0 : 1);
    if (evidence.getDeployment(functionHash).tracksEffects()) {
      term.log().addMove(functionHash, move);
    } else {
      unloggedMoves.addCounts(functionHash, move);
    }
    if (isChanged
        && stored.isCommitted()
        && samples.size() < MAX_SAMPLE_COUNT
        && !hasChangedEvidence(stored, evidence)) {
      samples.add(
          ValueSample.newBuilder()
              .setKeyBytes(stored.getKey())
              .setOldValue(copyPrefix(stored.getValue()))
              .setNewValue(copyPrefix(value))
              .build());
    }
  }

  private static boolean hasChangedEvidence(FactRecord stored, EvidenceTable evidence) {
    return stored.getListedClosure().findChangedEntry(evidence) != 0;
  }

  private static ByteString copyPrefix(ByteString value) {
    return ByteString.copyFrom(
        value.substring(0, Math.min(value.size(), MAX_SAMPLE_BYTES)).toByteArray());
  }

  public void fillProgress(RolloutProgress.Builder progress, long functionHash, LeaderTerm term) {
    boolean isLogged = term.evidence().getDeployment(functionHash).tracksEffects();
    MoveTotals.Counts counts =
        (isLogged ? term.store().getMoves() : unloggedMoves)
            .getCounts(functionHash, rolloutRevision);
    progress
        .addAllSamples(samples)
        .getMovesBuilder()
        .setTerm(isLogged ? 0 : term.number())
        .setChangedCount(counts.changedCount())
        .setUnchangedCount(counts.unchangedCount());
  }
}
