package dev.factd.core.inspect;

import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a fact depends on a set of keys, for waits and listings. A fact depends on what
 * its last commit read and, while it has no value, on what its unsuccessful runs read. The reverse
 * index only supplies candidates.
 */
final class DependencyMatcher {
  private final RepairView repairs;
  private final ClosureMatcher commitMatcher;
  private final ClosureMatcher runMatcher;
  private final ClosureBuilder builder = new ClosureBuilder();

  /**
   * A commit matches by {@code commitPredicate}, which also gets the version that it read. Unless
   * {@code keyHashes} is null, it has every hash that either predicate can accept.
   */
  DependencyMatcher(
      SegmentStore segments,
      RepairView repairs,
      LongPredicate isKeyHash,
      ClosureMatcher.EntryPredicate commitPredicate,
      long @Nullable [] keyHashes,
      StepBudget budget) {
    this.repairs = repairs;
    commitMatcher = new ClosureMatcher(segments, commitPredicate, keyHashes, budget);
    runMatcher = new ClosureMatcher(segments, (hash, _) -> isKeyHash.test(hash), keyHashes, budget);
  }

  /** The fact's own key and function are among the keys that it depends on. */
  Dependence matchFact(FactRecord record) {
    Dependence dependence = matchCommit(record);
    return dependence == Dependence.DEPENDENT || record.hasValue()
        ? dependence
        : dependence.or(matchRuns(record));
  }

  private Dependence matchCommit(FactRecord record) {
    if (!record.isCommitted()) {
      return Dependence.INDEPENDENT;
    }
    return commitMatcher.hasMatchingEntry(record.getListedClosure())
        ? Dependence.DEPENDENT
        : commitMatcher.matchClosure(builder.expandClosure(record));
  }

  private Dependence matchRuns(FactRecord record) {
    RunReads reads = repairs.getRunReads(record);
    return reads.unlistedDependence().or(runMatcher.matchClosure(reads.closure()));
  }
}
