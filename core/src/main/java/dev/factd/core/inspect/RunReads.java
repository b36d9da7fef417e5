package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;

/**
 * What the unsuccessful runs of a fact without a value have read. A run is <em>settled</em> if it
 * failed, or asked for an input that is FAILED, undefined or blocked.
 *
 * @param settledClosure what the last settled run read
 * @param requiredInputs the input facts that this run asked for and did not get
 * @param inheritedKeyHashes the keys that the first such input depends on
 * @param isTruncated whether {@code inheritedKeyHashes} lacks some of those keys, or the run asked
 *     for further inputs with that one
 * @param laterClosure what later runs read or asked for
 * @param isLost whether runs may have read keys that are missing here, under an earlier leader or
 *     beyond the size limit of {@code laterClosure}
 */
public record RunReads(
    Closure settledClosure,
    LongSet requiredInputs,
    List<Long> inheritedKeyHashes,
    boolean isTruncated,
    Closure laterClosure,
    boolean isLost) {
  public static final RunReads NONE = createEmpty(false);
  public static final RunReads LOST = createEmpty(true);

  private static RunReads createEmpty(boolean isLost) {
    return new RunReads(Closure.EMPTY, LongSets.EMPTY_SET, List.of(), false, Closure.EMPTY, isLost);
  }

  public RunReads withLaterClosure(Closure closure, boolean areReadsLost) {
    return new RunReads(
        settledClosure,
        requiredInputs,
        inheritedKeyHashes,
        isTruncated,
        closure,
        isLost || areReadsLost);
  }
}
