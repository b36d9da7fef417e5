package dev.factd.core.repair.index;

import dev.factd.core.index.DependentSearch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The output of the {@link StaleFinder}: facts that may be stale for one reason. It is reused. */
public final class CandidateBatch {
  /** What the receiver must do with the facts. */
  public enum Kind {
    /** The root log may have redefined or deleted them. */
    DEFINITIONS,
    /** They may depend on the key that has changed. */
    DEPENDENTS,
    /** They may be stale for any reason, or need another version of their function. */
    SUSPECTS,
    /** There are none. A function's version may have changed in all buckets. */
    FUNCTION_VERSION
  }

  private final LongArrayList factHashes = new LongArrayList();
  private Kind kind = Kind.SUSPECTS;
  private long causeHash;
  private @Nullable DependentSearch search;

  /** Returns the emptied list of facts. */
  LongArrayList reset(Kind kind, long causeHash) {
    this.kind = kind;
    this.causeHash = causeHash;
    search = null;
    factHashes.clear();
    return factHashes;
  }

  void fillFromSearch(DependentSearch source, Kind kind, long causeHash) {
    source.collectBatch(reset(kind, causeHash));
    search = source;
  }

  /** See {@link DependentSearch#isVisited}. */
  public boolean isVisited(long factHash) {
    return search != null && search.isVisited(factHash);
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the changed key, or one of the pseudo-keys of {@link StaleFinder}. */
  public long getCauseHash() {
    return causeHash;
  }

  /** The receiver may modify the result. */
  public LongArrayList getFactHashes() {
    return factHashes;
  }
}
