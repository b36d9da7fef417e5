package dev.factd.checker;

/**
 * The dependency graph of a run, as pure functions over 64-bit value digests. Facts and evidence
 * records have dense ids from 0, and the graph has no cycle. Called from many threads at once.
 *
 * <p>Every other cause of staleness is modelled as evidence. A function's version is an evidence id
 * that all its facts read, and an upgrade is a write to that id. So are a fact's definition and its
 * invalidations.
 */
public interface Oracle {
  /** The values of one evaluation's inputs. Each read adds a dependency. */
  interface Inputs {
    /** Returns 0 for a record that is absent. */
    long readEvidence(int evidence);

    long readFact(int fact);
  }

  int getFactCount();

  int getEvidenceCount();

  /** Returns the digest of the fact's value, reading exactly what the fact's function reads. */
  long computeDigest(int fact, Inputs inputs);

  /** Returns the digest that a {@link dev.factd.checker.history.Event.Load} gives the record. */
  long computeInitialDigest(int evidence);

  /** Returns false for an id that models another cause, and of which every write is a version. */
  default boolean isRecord(int evidence) {
    return true;
  }

  String getFactKey(int fact);

  String getEvidenceKey(int evidence);
}
