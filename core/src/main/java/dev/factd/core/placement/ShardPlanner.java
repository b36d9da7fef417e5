package dev.factd.core.placement;

import static java.util.Comparator.comparingInt;

import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.placement.ClusterObservation.ShardReport;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;

/** One pass over the placements of all shards. Each move changes one replica. */
final class ShardPlanner {
  /** The number of replicas that a node copies at the same time. */
  static final int MAX_INCOMING_MOVE_COUNT = 2;

  private static final int NO_SOURCE = -1;

  private record Move(int source, int destination, List<Integer> target) {}

  private final ClusterLayout layout;
  private final ClusterObservation observation;
  private final NodePool pool;
  private final List<Placement> placements;

  // By node id. Replicas are counted as if all moves had completed.
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap incomingCounts = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final Long2IntOpenHashMap sharedShardCounts = new Long2IntOpenHashMap();

  /** A repair waits for its destination, whose capacity must not go to a move for balance. */
  private boolean isRepairWaiting;

  ShardPlanner(ClusterLayout layout, ClusterObservation observation, NodePool pool) {
    this.layout = layout;
    this.observation = observation;
    this.pool = pool;
    placements = new ArrayList<>(layout.getShardsList());
    placements.forEach(placement -> countPlacement(placement, 1));
  }

  List<Placement> planPlacements() {
    // A shard without a leader cannot change its members.
    List<Integer> shards = observation.shardReports().keySet().stream().sorted().toList();
    shards.forEach(this::advanceMove);
    forEachIdleShard(shards, this::recordDemotion);
    forEachIdleShard(shards, this::repairShard);
    if (!isRepairWaiting) {
      forEachIdleShard(shards, this::improveShard);
    }
    // A new leader scans its shard, so preferences change only once the replicas are stable.
    if (placements.stream().noneMatch(Layouts::isMoving)) {
      shards.forEach(this::balanceLeader);
    }
    return placements;
  }

  /** Returns the replicas of a new shard, or fewer if too few nodes are ready. */
  List<Integer> chooseNewReplicas() {
    List<Integer> replicas = List.of();
    for (int count = 0; count < layout.getReplicaCount(); count++) {
      replicas =
          findBestMove(placements.size(), replicas, NO_SOURCE).map(Move::target).orElse(replicas);
    }
    return replicas.stream().sorted(comparingInt(id -> leaderCounts.get((int) id))).toList();
  }

  private void forEachIdleShard(List<Integer> shards, IntConsumer action) {
    for (int shard : shards) {
      if (!Layouts.isMoving(placements.get(shard))) {
        action.accept(shard);
      }
    }
  }

  /** Completes a move, or redirects it if its destination has failed. */
  private void advanceMove(int shard) {
    Placement placement = placements.get(shard);
    ShardReport report = observation.shardReports().get(shard);
    if (report == null || !Layouts.isMoving(placement)) {
      return;
    }
    List<Integer> target = placement.getTargetList();
    if (report.reachedGeneration() >= placement.getGeneration()) {
      setPlacement(
          shard,
          Placement.newBuilder()
              .addAllReplicas(target)
              .setReplicasPosition(report.reachedPosition())
              .build());
      return;
    }
    for (int nodeId : Layouts.subtract(target, report.voters())) {
      // A silent node among the old replicas is only demoted.
      if (pool.isSilent(nodeId) && !placement.getReplicasList().contains(nodeId)) {
        findBestMove(shard, target, nodeId).ifPresent(move -> startMove(shard, move));
        return;
      }
    }
  }

  /**
   * Records the entry that has demoted a replica. That replica misses all later entries, so its log
   * must never count as current, even if the voters lose their disks.
   */
  private void recordDemotion(int shard) {
    Placement placement = placements.get(shard);
    ShardReport report = Objects.requireNonNull(observation.shardReports().get(shard));
    if (ShardFounding.isFounded(placement)
        && report.voters().size() < placement.getReplicasCount()
        && placement.getReplicasList().containsAll(report.voters())
        && report.reachedPosition().getIndex() > placement.getReplicasPosition().getIndex()) {
      setPlacement(
          shard, placement.toBuilder().setReplicasPosition(report.reachedPosition()).build());
    }
  }

  /** Replaces a replica on a dead or leaving node, or adds a missing one. */
  private void repairShard(int shard) {
    List<Integer> replicas = placements.get(shard).getReplicasList();
    Optional<Integer> evicted =
        replicas.stream()
            .filter(pool::isEvicted)
            .min(Comparator.comparing(pool::isReady).thenComparing(id -> !pool.isLeaving(id)));
    if (evicted.isEmpty() && replicas.size() >= layout.getReplicaCount()) {
      return;
    }
    Optional<Move> move = findBestMove(shard, replicas, evicted.orElse(NO_SOURCE));
    if (move.isPresent() && !startMove(shard, move.get())) {
      isRepairWaiting = true;
    }
  }

  /** Starts a move that separates failure domains, or else one that evens out replica counts. */
  private void improveShard(int shard) {
    List<Integer> replicas = placements.get(shard).getReplicasList();
    if (!replicas.stream().allMatch(pool::isReady)) {
      return;
    }
    int cost = pool.computeCollisionCost(replicas);
    List<Move> moves = new ArrayList<>();
    // The preferred leader is tried last, so that ties leave it in place.
    for (int source : replicas.reversed()) {
      for (int destination : pool.listDestinations(replicas)) {
        boolean isBalancing = replicaCounts.get(source) > replicaCounts.get(destination) + 1;
        if (isBalancing || cost > 0) {
          Move move = createMove(replicas, source, destination);
          int nextCost = pool.computeCollisionCost(move.target());
          if (nextCost < cost || (nextCost == cost && isBalancing)) {
            moves.add(move);
          }
        }
      }
    }
    moves.stream()
        .sorted(orderMoves())
        .filter(move -> admitsReplica(shard, move.destination(), MemoryLevel.NEW_DATA))
        .findFirst()
        .ifPresent(move -> startMove(shard, move));
  }

  private void balanceLeader(int shard) {
    List<Integer> replicas = new ArrayList<>(placements.get(shard).getReplicasList());
    int preferred = replicas.getFirst();
    pool.listDestinations(List.of(preferred)).stream()
        .filter(replicas::contains)
        .min(comparingInt(id -> leaderCounts.get((int) id)))
        .filter(id -> leaderCounts.get(preferred) > leaderCounts.get((int) id) + 1)
        .ifPresent(
            id -> {
              Collections.swap(replicas, 0, replicas.indexOf(id));
              setPlacement(
                  shard,
                  placements.get(shard).toBuilder()
                      .clearReplicas()
                      .addAllReplicas(replicas)
                      .build());
            });
  }

  /** Finds a destination for a replica that the shard needs. A new shard has no placement yet. */
  private Optional<Move> findBestMove(int shard, List<Integer> replicas, int source) {
    observation.admission().startSearch();
    Optional<Move> best =
        pool.listDestinations(replicas).stream()
            .map(destination -> createMove(replicas, source, destination))
            .sorted(orderMoves())
            .filter(move -> admitsReplica(shard, move.destination(), MemoryLevel.REPLICA))
            .findFirst();
    if (best.isEmpty()) {
      observation.admission().recordFailedSearch();
    }
    return best;
  }

  private boolean admitsReplica(int shard, int nodeId, MemoryLevel level) {
    if (shard < placements.size() && placements.get(shard).getReplicasList().contains(nodeId)) {
      return true;
    }
    List<Integer> incomingShards = new ArrayList<>();
    for (int other = 0; other < placements.size(); other++) {
      Placement placement = placements.get(other);
      boolean isPending = layout.getHasPendingShard() && other == placements.size() - 1;
      if (placement.getReplicasList().contains(nodeId)
          ? isPending
          : other != shard && placement.getTargetList().contains(nodeId)) {
        incomingShards.add(other);
      }
    }
    return observation.admission().admitsReplica(shard, nodeId, incomingShards, level);
  }

  private static Move createMove(List<Integer> replicas, int source, int destination) {
    return new Move(
        source,
        destination,
        source == NO_SOURCE
            ? Layouts.append(replicas, destination)
            : Layouts.replace(replicas, source, destination));
  }

  private Comparator<Move> orderMoves() {
    return comparingInt((Move move) -> pool.computeCollisionCost(move.target()))
        .thenComparingInt(move -> replicaCounts.get(move.destination()))
        .thenComparingInt(move -> -replicaCounts.get(move.source()))
        .thenComparingInt(this::countNewPairs);
  }

  /**
   * The failure of two nodes stops a shard only if they share one, so fewer such pairs are better.
   */
  private int countNewPairs(Move move) {
    int pairCount = 0;
    for (int nodeId : move.target()) {
      pairCount += sharedShardCounts.get(toPairKey(move.destination(), nodeId)) == 0 ? 1 : 0;
    }
    return pairCount;
  }

  private static long toPairKey(int nodeId, int otherNodeId) {
    return (long) nodeId << Integer.SIZE | otherNodeId;
  }

  /** Returns false if the destination is busy. */
  private boolean startMove(int shard, Move move) {
    if (incomingCounts.get(move.destination()) >= MAX_INCOMING_MOVE_COUNT) {
      return false;
    }
    setPlacement(
        shard, Layouts.setTarget(placements.get(shard), move.target(), layout.getGeneration() + 1));
    return true;
  }

  private void setPlacement(int shard, Placement placement) {
    countPlacement(placements.set(shard, placement), -1);
    countPlacement(placement, 1);
  }

  private void countPlacement(Placement placement, int increment) {
    List<Integer> desired = Layouts.getDesiredReplicas(placement);
    leaderCounts.addTo(desired.getFirst(), increment);
    for (int nodeId : desired) {
      replicaCounts.addTo(nodeId, increment);
      desired.forEach(otherId -> sharedShardCounts.addTo(toPairKey(nodeId, otherId), increment));
      if (!placement.getReplicasList().contains(nodeId)) {
        incomingCounts.addTo(nodeId, increment);
      }
    }
  }
}
