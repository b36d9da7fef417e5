package dev.factd.checker;

/** Checks one rule. Stateless, and called from many threads at once. */
interface Validator {
  void checkFact(FactHistory history);

  default void checkEvidence(EvidenceHistory history) {}
}
