package dev.factd.core.root;

import dev.factd.consensus.StateMachine;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.RootSnapshotHeader;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** What {@link RootReplica#captureBackup} wrote, loaded outside a node. One thread uses it. */
public final class RootBackup {
  /** All that the verification of a backup needs. */
  public record Summary(RootSnapshotHeader header, int evidenceCount) {}

  private final RootSnapshotHeader header;
  private final EvidenceTable table = new EvidenceTable();

  public RootBackup(InputStream input) throws IOException {
    RootSnapshot.Contents contents = RootSnapshot.read(input);
    header = contents.header();
    table.replaceRows(contents.rows());
    table.setRecoveryEpoch(header.getRecoveryEpoch());
    table.setClaimRevision(header.getClaimRevision());
    table.setClockMillis(header.getClockMs());
    table.getTimes().loadHeader(header);
    table.dropTombstones(header.getDroppedThrough());
  }

  /**
   * Captures a root snapshot whose retry history is empty. After a restore, no retried write can
   * then be judged: an earlier attempt may have been applied after the backup.
   */
  static StateMachine.Snapshot captureState(
      EvidenceTable table, ClusterLayout layout, Map<String, Integer> holdPolicies) {
    RootState state = new RootState(table);
    state.layout = layout;
    state.holdPolicies.putAll(holdPolicies);
    state.history = new WriteHistory(table.getRevision());
    return new RootSnapshot(state, List.of());
  }

  public RootSnapshotHeader getHeader() {
    return header;
  }

  /** Records expire from this time on, if release 0.6.0 has made the capture without one. */
  public void setDefaultCaptureTime(long wallClockMillis) {
    if (header.getWallClockMs() == 0) {
      table.getTimes().loadHeader(header.toBuilder().setWallClockMs(wallClockMillis).build());
    }
  }

  /** Reads a capture without holding its evidence in memory. */
  public static Summary readSummary(InputStream input) throws IOException {
    return RootSnapshot.readSummary(input);
  }

  /** Captures the first state of a restored root group, whose log ends at {@code baseRevision}. */
  public StateMachine.Snapshot captureRestoredState(long baseRevision, ClusterLayout layout) {
    // The restored cluster has the newest level, without the entry that would have raised it.
    if (header.getLayout().getFeatureLevel() < PrefixOwnership.FEATURE_LEVEL
        && table.getSystemRecords().hasOwner()) {
      table.setClaimRevision(baseRevision);
    }
    table.setRevision(baseRevision);
    return captureState(table, layout, header.getHoldPoliciesMap());
  }
}
