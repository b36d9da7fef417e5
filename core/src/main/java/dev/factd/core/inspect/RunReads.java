package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.wire.ReadKeys;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the unsuccessful runs of a fact without a value have read. A run is <em>settled</em> if it
 * failed, or asked for an input that is FAILED, undefined or blocked.
 *
 * @param settledClosure what the last settled run read
 * @param requiredInputs the input facts that this run asked for and did not get
 * @param blockerKeys the keys that the first such input depends on
 * @param blockedBatchKeys those of all such inputs, if the run asked for several at once
 * @param isTruncated whether the run had further inputs, whose keys are missing here
 * @param laterClosure what later runs read or asked for
 * @param unlistedDependence the dependence on any key that is missing here: UNLOGGED or UNKNOWN
 *     after runs under an earlier leader, and UNKNOWN beyond the size limit of {@code laterClosure}
 */
public record RunReads(
    Closure settledClosure,
    LongSet requiredInputs,
    ReadKeys blockerKeys,
    ReadKeys blockedBatchKeys,
    boolean isTruncated,
    Closure laterClosure,
    Dependence unlistedDependence) {
  public static final RunReads NONE = createEmpty(Dependence.INDEPENDENT);
  public static final RunReads UNLOGGED = createEmpty(Dependence.UNLOGGED);
  public static final RunReads LOST = createEmpty(Dependence.UNKNOWN);

  private static RunReads createEmpty(Dependence unlistedDependence) {
    return new RunReads(
        Closure.EMPTY,
        LongSets.EMPTY_SET,
        ReadKeys.getDefaultInstance(),
        ReadKeys.getDefaultInstance(),
        false,
        Closure.EMPTY,
        unlistedDependence);
  }

  /**
   * Returns the keys of the runs before this task's, until it has had a settled run. Only {@code
   * record} has them, since they would not fit into the heap for every task.
   */
  public List<Long> getLoggedKeyHashes(FactRecord record) {
    return settledClosure.getEntryCount() == 0
        ? record.getAnnotations().getRunKeys().getHashesList()
        : List.of();
  }

  public Stream<Long> streamInheritedKeyHashes() {
    return Stream.concat(
        blockerKeys.getHashesList().stream(), blockedBatchKeys.getHashesList().stream());
  }

  /** Like {@link #unlistedDependence}, but includes any truncation, and the inputs' runs. */
  public Dependence computeUnlistedDependence() {
    return isTruncated
            || blockerKeys.hasTruncationDistance()
            || blockedBatchKeys.hasTruncationDistance()
        ? Dependence.UNKNOWN
        : computeRunCoverage();
  }

  /** Like {@link #unlistedDependence}, but includes the inputs' unlogged runs. */
  public Dependence computeRunCoverage() {
    return unlistedDependence.or(
        blockerKeys.hasUnloggedDistance() || blockedBatchKeys.hasUnloggedDistance()
            ? Dependence.UNLOGGED
            : Dependence.INDEPENDENT);
  }

  public RunReads withLaterClosure(Closure closure, boolean areReadsLost) {
    return new RunReads(
        settledClosure,
        requiredInputs,
        blockerKeys,
        blockedBatchKeys,
        isTruncated,
        closure,
        areReadsLost ? Dependence.UNKNOWN : unlistedDependence);
  }
}
