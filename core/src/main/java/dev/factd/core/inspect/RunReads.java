package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;

/**
 * What the unsuccessful runs of a fact without a value have read, also through FAILED and blocked
 * inputs.
 *
 * @param unlistedDependence the dependence on any key that {@code closure} lacks
 */
public record RunReads(Closure closure, Dependence unlistedDependence) {
  public static RunReads of(Closure closure, boolean isIncomplete, boolean mayHaveUnloggedRuns) {
    Dependence coverage = mayHaveUnloggedRuns ? Dependence.UNLOGGED : Dependence.INDEPENDENT;
    return new RunReads(closure, isIncomplete ? Dependence.UNKNOWN : coverage);
  }
}
