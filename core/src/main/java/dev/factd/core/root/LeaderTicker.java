package dev.factd.core.root;

import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RootEntry;
import java.util.function.BiConsumer;

/**
 * The root leader's periodic tasks: it publishes held writes, announces their schedule, expires
 * records and drops swept tombstones. Runs on the node loop.
 */
final class LeaderTicker {
  private final LeaderDirectory directory;
  private final BiConsumer<Integer, PeerMessage> sender;
  private long droppingThrough;

  LeaderTicker(LeaderDirectory directory, BiConsumer<Integer, PeerMessage> sender) {
    this.directory = directory;
    this.sender = sender;
  }

  /** An entry of an earlier term that drops later tombstones may have been lost. */
  void startTerm(long droppedThrough) {
    droppingThrough = droppedThrough;
  }

  void tick(RootLeader leader, ClusterLayout layout) {
    PublicationSchedule schedule = leader.coalescer.tick();
    if (schedule.getRemainingNanosCount() > 0) {
      PeerMessage message = PeerMessage.newBuilder().setPublicationSchedule(schedule).build();
      layout.getNodesList().forEach(node -> sender.accept(node.getId(), message));
    }
    leader.expirer.tick();
    leader.logClockStep();
    long sweptRevision = findSweptRevision(Layouts.getShardMap(layout).shardCount());
    if (sweptRevision > droppingThrough) {
      droppingThrough = sweptRevision;
      leader.appendEntry(RootEntry.newBuilder().setDropTombstonesThrough(sweptRevision).build());
    }
  }

  /** Returns the revision through which every shard has logged a sweep. */
  private long findSweptRevision(int routedCount) {
    int shardCount = routedCount;
    long revision = Long.MAX_VALUE;
    for (int shard = 0; shard < shardCount; shard++) {
      Leadership leadership = directory.getLeadership(LeaderDirectory.getGroupId(shard));
      if (leadership == null) {
        return 0;
      }
      revision = Math.min(revision, leadership.getSweptRevision());
      // A sweep does not cover the facts that have moved to a shard which this layout lacks.
      shardCount = Math.max(shardCount, leadership.getSplitShardCount());
    }
    return revision;
  }
}
