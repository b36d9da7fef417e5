package dev.factd.core.node;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Takeover;
import dev.factd.core.placement.TakeoverPlanner;
import dev.factd.core.root.Barrier;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.TakeoverOffer;
import dev.factd.core.wire.TakeoverReport;
import java.util.ArrayList;
import java.util.List;

/** Connects this node's shard replicas to {@link TakeoverPlanner}. Runs on the node loop. */
final class ShardTakeovers {
  private ShardTakeovers() {}

  static List<TakeoverReport> createReports(ClusterLayout layout, LocalShards shards) {
    List<TakeoverReport> reports = new ArrayList<>();
    for (ShardReplica replica : shards.getReplicas()) {
      int shard = replica.getShard();
      ConsensusGroup group = replica.findGroup();
      Takeover.Offer offer = group == null ? null : group.findTakeoverOffer();
      long leadingTerm = replica.getLeadingTerm();
      if (offer != null) {
        reports.add(
            TakeoverReport.newBuilder()
                .setShard(shard)
                .setOffer(
                    TakeoverOffer.newBuilder()
                        .setTerm(offer.term())
                        .setLastEntryTerm(offer.lastEntryTerm())
                        .setFailedVoterId(offer.failedVoterId()))
                .build());
      } else if (leadingTerm != 0 && TakeoverPlanner.getTakeover(layout, shard).isPending()) {
        reports.add(
            TakeoverReport.newBuilder().setShard(shard).setLeadingTerm(leadingTerm).build());
      }
    }
    return reports;
  }

  /**
   * A process that another has replaced passes no barrier. So a process that starts later has read
   * every grant that this one acts on.
   */
  static void followRecords(ClusterLayout layout, LocalShards shards, Barrier barrier) {
    for (int shard : layout.getTakeoversMap().keySet()) {
      ShardReplica replica = shards.getReplica(shard);
      ConsensusGroup group = replica == null ? null : replica.findGroup();
      Takeover takeover = TakeoverPlanner.getTakeover(layout, shard);
      if (group != null
          && (takeover.isPending() || group.getVotingTerm() == ConsensusGroup.RECOVERING)) {
        barrier.await(() -> group.followTakeover(takeover), _ -> {});
      }
    }
  }
}
