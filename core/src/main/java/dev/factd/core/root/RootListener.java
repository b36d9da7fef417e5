package dev.factd.core.root;

import dev.factd.core.wire.ClusterLayout;

/** Learns of stable changes to the root state, on the node loop. */
public interface RootListener {
  /**
   * The evidence table has reached {@code revision}.
   *
   * @param changedHashes the keys that have a new version
   * @param writtenHashes the keys that the revision's applied writes named, changed or not
   */
  void onRevision(long revision, long[] changedHashes, long[] writtenHashes);

  /** A snapshot has replaced the evidence table, so any key may have changed. */
  void onEvidenceReset();

  void onLayoutChange(ClusterLayout layout);

  /** This node has gained or lost the leadership of the root group. */
  void announceLeadership();
}
