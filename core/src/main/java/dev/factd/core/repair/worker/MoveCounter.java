package dev.factd.core.repair.worker;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.protocol.ValueSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the first values of a rollout's version with the previous ones, in one shard and term.
 */
public final class MoveCounter {
  private static final int MAX_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_BYTES = 256;

  final long rolloutRevision;
  private final List<ValueSample> samples = new ArrayList<>();
  private long changedCount;
  private long unchangedCount;

  MoveCounter(long rolloutRevision) {
    this.rolloutRevision = rolloutRevision;
  }

  /** A run of the new version has replaced {@code stored} by {@code value}. */
  public void recordCommit(
      FactRecord stored, ByteString value, long functionHash, EvidenceTable evidence) {
    long entryHash = FunctionBuckets.getFactEntry(functionHash, stored.getHash());
    if (!stored.isCommitted() || stored.getValidatedRevision() >= evidence.getVersion(entryHash)) {
      return;
    }
    if (stored.getValue().equals(value)) {
      unchangedCount++;
      return;
    }
    changedCount++;
    if (samples.size() < MAX_SAMPLE_COUNT && !hasChangedEvidence(stored, evidence)) {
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

  public void fillProgress(RolloutProgress.Builder progress) {
    progress
        .addAllSamples(samples)
        .getMovesBuilder()
        .setChangedCount(changedCount)
        .setUnchangedCount(unchangedCount);
  }
}
