package dev.factd.core.inspect;

/** Whether a fact depends on a set of keys. */
public enum Dependence {
  INDEPENDENT,
  /** No commit or logged run has read the keys, but a run under an earlier leader may have. */
  UNLOGGED,
  /** The leader lacks a part of what the fact's runs have read, or of what a write named. */
  UNKNOWN,
  /** The search has exhausted its {@link StepBudget}, and a later call continues it. */
  UNFINISHED,
  DEPENDENT;

  /** Returns the dependence of a fact that has both this one's reads and {@code other}'s. */
  Dependence or(Dependence other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
