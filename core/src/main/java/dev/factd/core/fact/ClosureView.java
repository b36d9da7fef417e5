package dev.factd.core.fact;

import dev.factd.core.root.EvidenceTable;

/** The entries and segments of a closure, whether encoded or still in a builder. */
public sealed interface ClosureView permits Closure, ClosureBuilder {
  int getEntryCount();

  int getSegmentCount();

  long getSegmentId(int index);

  /** Returns the index of an entry, or a negative number. */
  int findEntry(long hash);

  /** Returns the hash of an entry that has a newer version, or 0. Segments are not searched. */
  long findChangedEntry(EvidenceTable evidence);
}
