package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.wire.FactAnnotations;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;

/**
 * What the unsuccessful runs of a fact without a value have read. A run is <em>settled</em> if it
 * failed, or asked for an input that is FAILED, undefined or blocked.
 *
 * @param settledClosure what the last settled run read
 * @param requiredInputs the input facts that this run asked for and did not get
 * @param inheritedKeyHashes the keys that the first such input depends on, or that an earlier
 *     leader has logged
 * @param isTruncated whether {@code inheritedKeyHashes} lacks some of those keys, or the run asked
 *     for further inputs with that one
 * @param laterClosure what later runs read or asked for
 * @param unlistedDependence the dependence on any key that is missing here: UNLOGGED or UNKNOWN
 *     after runs under an earlier leader, and UNKNOWN beyond the size limit of {@code laterClosure}
 */
public record RunReads(
    Closure settledClosure,
    LongSet requiredInputs,
    List<Long> inheritedKeyHashes,
    boolean isTruncated,
    Closure laterClosure,
    Dependence unlistedDependence) {
  public static final RunReads NONE = createFromKeys(List.of(), Dependence.INDEPENDENT);
  private static final RunReads UNLOGGED = createFromKeys(List.of(), Dependence.UNLOGGED);
  private static final RunReads LOST = createFromKeys(List.of(), Dependence.UNKNOWN);

  /** Returns what a new leader knows of a fact without a value. */
  public static RunReads readFromRecord(FactRecord record) {
    FactAnnotations annotations = record.getAnnotations();
    if (annotations.hasRunKeys()) {
      return createFromKeys(annotations.getRunKeys().getHashesList(), Dependence.UNLOGGED);
    }
    return record.hasStaleMark() ? LOST : UNLOGGED;
  }

  private static RunReads createFromKeys(List<Long> keyHashes, Dependence unlistedDependence) {
    return new RunReads(
        Closure.EMPTY, LongSets.EMPTY_SET, keyHashes, false, Closure.EMPTY, unlistedDependence);
  }

  public RunReads withLaterClosure(Closure closure, boolean areReadsLost) {
    return new RunReads(
        settledClosure,
        requiredInputs,
        inheritedKeyHashes,
        isTruncated,
        closure,
        areReadsLost ? Dependence.UNKNOWN : unlistedDependence);
  }
}
