package dev.factd.core.placement;

import dev.factd.consensus.Takeover;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.TakeoverOffer;
import dev.factd.core.wire.TakeoverRecord;
import dev.factd.core.wire.TakeoverReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Grants and ends the {@link Takeover takeovers} of shards, as a pure function. */
public final class TakeoverPlanner {
  private TakeoverPlanner() {}

  public static Takeover getTakeover(ClusterLayout layout, int shard) {
    TakeoverRecord record = getRecord(layout, shard);
    return new Takeover(
        record.getTerm(), record.getSurvivorId(), record.getPartnerId(), record.getStableTerm());
  }

  /**
   * Returns the layout of the next generation, or empty if no grant starts or ends.
   *
   * @param reportsByNode may be outdated
   * @param isReady tests whether a node is ready, and entries reach it
   * @param hasLeader tests a shard
   */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout,
      Map<Integer, List<TakeoverReport>> reportsByNode,
      DemotionPolicy nodes,
      IntPredicate isReady,
      IntPredicate hasLeader) {
    ClusterLayout next = layout;
    for (Map.Entry<Integer, List<TakeoverReport>> entry : reportsByNode.entrySet()) {
      for (TakeoverReport report : entry.getValue()) {
        int shard = report.getShard();
        Optional<TakeoverRecord> record =
            report.hasOffer() && !hasLeader.test(shard)
                ? planGrant(next, shard, entry.getKey(), report.getOffer(), nodes, isReady)
                : planCompletion(getRecord(next, shard), report.getLeadingTerm());
        if (record.isPresent()) {
          next =
              next.toBuilder()
                  .setGeneration(layout.getGeneration() + 1)
                  .putTakeovers(shard, record.get())
                  .build();
        }
      }
    }
    return next.getGeneration() == layout.getGeneration() ? Optional.empty() : Optional.of(next);
  }

  private static Optional<TakeoverRecord> planGrant(
      ClusterLayout layout,
      int shard,
      int survivorId,
      TakeoverOffer offer,
      DemotionPolicy nodes,
      IntPredicate isReady) {
    int failedId = offer.getFailedVoterId();
    TakeoverRecord record = getRecord(layout, shard);
    // A pending shard may be founded again, in terms below those of its record.
    if (shard >= Layouts.getShardMap(layout).shardCount()
        || offer.getLastEntryTerm() < record.getStableTerm()
        || (isReady.test(failedId) && !nodes.unresponsiveNodeIds().contains(failedId))) {
      return Optional.empty();
    }
    if (record.getTerm() != 0) {
      // The survivor may have used the grant, so restarted replicas must still ask its partner.
      return Optional.of(record.toBuilder().setTerm(offer.getTerm()).build())
          .filter(_ -> survivorId == record.getSurvivorId() && offer.getTerm() > record.getTerm());
    }
    // The end of a move deletes every other replica.
    return Layouts.getDesiredReplicas(layout.getShards(shard)).stream()
        .filter(id -> id != survivorId && id != failedId && nodes.servingNodeIds().contains(id))
        .filter(id -> !nodes.unresponsiveNodeIds().contains(id))
        .findFirst()
        .map(
            partnerId ->
                record.toBuilder()
                    .setTerm(offer.getTerm())
                    .setSurvivorId(survivorId)
                    .setPartnerId(partnerId)
                    .build());
  }

  private static Optional<TakeoverRecord> planCompletion(TakeoverRecord record, long leadingTerm) {
    return record.getTerm() != 0 && leadingTerm >= record.getTerm()
        ? Optional.of(TakeoverRecord.newBuilder().setStableTerm(leadingTerm).build())
        : Optional.empty();
  }

  private static TakeoverRecord getRecord(ClusterLayout layout, int shard) {
    return layout.getTakeoversOrDefault(shard, TakeoverRecord.getDefaultInstance());
  }
}
