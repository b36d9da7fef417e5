package dev.factd.simulation.oracle;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Notice;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.oracle.Recomputation.Evaluation;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The state that a cluster must reach once all writes have an outcome and no more follow. */
public final class FinalState {
  private final History history;
  private final Catalog catalog;
  private final EvidenceLog log;
  private final long timeNanos;
  final Recomputation recomputation;

  public FinalState(History history, Catalog catalog) {
    this(history, catalog, new EvidenceLog(history), history.scheduler.getTimeNanos(), Map.of());
  }

  private FinalState(
      History history,
      Catalog catalog,
      EvidenceLog log,
      long timeNanos,
      Map<String, Long> laterValues) {
    this.history = history;
    this.catalog = catalog;
    this.log = log;
    this.timeNanos = timeNanos;
    this.recomputation =
        new Recomputation(log, catalog, History.NEVER, this::mustExist, laterValues);
  }

  /** Returns the state in which evidence records have since been set to {@code laterValues}. */
  FinalState withEvidence(Map<String, Long> laterValues) {
    return new FinalState(history, catalog, log, timeNanos, laterValues);
  }

  /** Returns the facts whose existence the history leaves open. Define them, then ask again. */
  public List<String> getUndeterminedKeys() {
    return catalog.getFactKeys().stream()
        .filter(key -> !mustExist(key) && !log.mustBeAbsent(key, timeNanos, timeNanos))
        .toList();
  }

  public FactStatus getExpectedStatus(String key) {
    return switch (recomputation.evaluateFact(key).state) {
      case COMPUTED -> FactStatus.FACT_STATUS_VALID;
      case FAILED -> FactStatus.FACT_STATUS_FAILED;
      case UNDEFINED -> FactStatus.FACT_STATUS_NOT_FOUND;
      case PARKED -> FactStatus.FACT_STATUS_STALE;
      case AMBIGUOUS -> throw new IllegalStateException("an input of " + key + " was never read");
    };
  }

  /**
   * Returns the facts whose last notice does not yet announce their final value, withdrawal or
   * deletion.
   */
  public List<String> getKeysWithoutFinalNotice() {
    return catalog.getFactKeys().stream().filter(key -> !hasFinalNotice(key)).toList();
  }

  /** Returns the facts whose runs read {@code key}, also through failed and parked inputs. */
  public List<String> getDependents(Key key) {
    Traverser<Key> traverser =
        Traverser.forGraph(
            reader ->
                reader.isEvidence()
                    ? Set.of()
                    : recomputation.evaluateFact(reader.name()).directInputs);
    return catalog.getFactKeys().stream()
        .filter(fact -> Iterables.contains(traverser.breadthFirst(Key.ofFact(fact)), key))
        .toList();
  }

  private boolean hasFinalNotice(String key) {
    Evaluation evaluation = recomputation.evaluateFact(key);
    Map.Entry<Long, Notice> last = history.getNotices(key).lastEntry();
    return switch (evaluation.state) {
      case COMPUTED ->
          last != null
              && !last.getValue().getIsDeleted()
              && !last.getValue().getIsWithdrawn()
              && log.findFirstChange(evaluation.closure, last.getValue().getRevision())
                  == History.NEVER;
      case FAILED, PARKED ->
          last == null || last.getValue().getIsWithdrawn() || last.getValue().getIsDeleted();
      case UNDEFINED -> last == null || last.getValue().getIsDeleted();
      default -> true;
    };
  }

  private boolean mustExist(String key) {
    return log.mustExist(key, timeNanos, timeNanos);
  }
}
