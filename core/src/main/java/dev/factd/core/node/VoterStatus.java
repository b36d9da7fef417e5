package dev.factd.core.node;

import dev.factd.core.placement.Layouts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import java.util.concurrent.TimeUnit;

/** Tracks whether this node votes in every group in which it should. Runs on the node loop. */
final class VoterStatus {
  /** After a longer pause or partition, the other nodes may have demoted this one. */
  private static final long MAX_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The time for which the heartbeats that arrive after an absence may predate a demotion. */
  private static final long OLD_HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int nodeId;
  private final LeaderDirectory directory;
  private boolean hasServed;
  private long lastServingNanos;
  private long earliestConfirmationNanos;

  /** Whether all leaders have named this node as a voter since its start or last absence. */
  private boolean isConfirmed;

  VoterStatus(int nodeId, LeaderDirectory directory) {
    this.nodeId = nodeId;
    this.directory = directory;
  }

  /** Call it on each tick in which the node passes barriers. */
  void update(ClusterLayout layout, long nowNanos) {
    if (!hasServed || nowNanos - lastServingNanos > MAX_ABSENCE_NANOS) {
      earliestConfirmationNanos = nowNanos + (hasServed ? OLD_HEARTBEAT_NANOS : 0);
      isConfirmed = false;
    }
    hasServed = true;
    lastServingNanos = nowNanos;
    isConfirmed = nowNanos - earliestConfirmationNanos >= 0 && isVoterInEveryGroup(layout);
  }

  boolean isConfirmed(long nowNanos) {
    return isConfirmed && nowNanos - lastServingNanos <= MAX_ABSENCE_NANOS;
  }

  private boolean isVoterInEveryGroup(ClusterLayout layout) {
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      if (Layouts.isPermanentReplica(layout.getShards(shard), nodeId)
          && !isVoter(LeaderDirectory.getGroupId(shard))) {
        return false;
      }
    }
    return !layout.getVotersList().contains(nodeId) || isVoter(LeaderDirectory.ROOT_GROUP);
  }

  /** An election neither confirms a vote nor ends it. */
  private boolean isVoter(int groupId) {
    Leadership leadership = directory.getLeadership(groupId);
    return leadership == null ? isConfirmed : leadership.getVotersList().contains(nodeId);
  }
}
