package dev.factd.core.placement;

import dev.factd.core.wire.LeaderMove;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which shard leaderships move, as a pure function. A storm ends with the node that has the
 * highest <i>cost</i>: the weight of its leaderships divided by its capacity. See
 * journal/leader-balance.md.
 */
public final class LeaderPlanner {
  /** A node gives up a leadership only if its cost exceeds the cluster's mean by this factor. */
  private static final double MIN_IMBALANCE = 1.2;

  /** The least ratio of the source's cost to the destination's new cost, for one transfer. */
  private static final double MIN_GAIN = 1.15;

  /** Each further transfer of a chain must gain this factor. */
  private static final double TRANSFER_PENALTY = 1.04;

  private static final int MAX_CHAIN_LENGTH = 3;

  /** A node with less of the mean capacity gets no leadership: a shard has only one thread. */
  private static final double MIN_DESTINATION_SHARE = 0.6;

  /** A node with less of the mean capacity gives up leaderships whatever their backlog. */
  private static final double MAX_EVICTION_SHARE = 0.45;

  /**
   * A return may raise the cost by this factor in an idle node, and must lower it in a busy one.
   */
  private static final double RETURN_MARGIN = 1.05;

  /** A leadership weighs 1 for its future repairs, and 1 more for this many stale facts. */
  private static final double BACKLOG_COUNT_PER_WEIGHT = 10_000;

  private static final double MAX_WEIGHT = 10;

  /**
   * A transfer in a storm delays its shard by the repair of about this many facts. A shard with a
   * backlog therefore moves only if it is that far behind the median, or on a very slow node.
   */
  private static final int MIN_LAG_COUNT = 18_000;

  /** The root leader's traffic costs kernel time, which makes any node in that role seem slower. */
  private static final double MIN_ROOT_GAIN = 2;

  /**
   * What the planner knows of a node.
   *
   * @param capacity the node's rate of repairs, in any unit, above 0
   * @param fixedLoad the weight of its work that cannot move
   * @param cpuSet equal for nodes that run on the same cores
   */
  public record NodeLoad(
      double capacity, int fixedLoad, boolean isBusy, boolean acceptsLeaderships, String cpuSet) {}

  /**
   * The present leader of a shard.
   *
   * @param candidateIds the voters that may lead, which need not include {@code preferredId}
   * @param backlogCount the shard's stale facts, or 0 if they are few
   */
  public record ShardLeadership(
      int shard, int leaderId, int preferredId, List<Integer> candidateIds, int backlogCount) {
    double getWeight() {
      return Math.min(MAX_WEIGHT, 1 + backlogCount / BACKLOG_COUNT_PER_WEIGHT);
    }
  }

  private record Transfer(ShardLeadership leadership, int destinationId) {
    double getWeight() {
      return leadership.getWeight();
    }

    /** A {@code sign} of -1 reverts the transfer. */
    void moveWeight(Int2DoubleOpenHashMap weightsByNode, int sign) {
      weightsByNode.addTo(leadership.leaderId(), -sign * getWeight());
      weightsByNode.addTo(destinationId, sign * getWeight());
    }
  }

  /** Each node on a chain takes one leadership and passes on another, apart from its two ends. */
  private record Chain(int endId, List<Transfer> transfers) {}

  private final Map<Integer, NodeLoad> nodes;
  private final List<ShardLeadership> leaderships;
  private final double totalCapacity;
  private final double meanCapacity;
  private final Int2DoubleOpenHashMap weights = new Int2DoubleOpenHashMap();
  // By node id. A leadership moves at most once in a plan.
  private final Map<Integer, List<ShardLeadership>> movableLeaderships = new TreeMap<>();

  private LeaderPlanner(Map<Integer, NodeLoad> nodes, List<ShardLeadership> leaderships) {
    this.nodes = nodes;
    this.leaderships = leaderships;
    double[] capacities =
        nodes.values().stream()
            .filter(NodeLoad::acceptsLeaderships)
            .mapToDouble(NodeLoad::capacity)
            .toArray();
    totalCapacity = Arrays.stream(capacities).sum();
    meanCapacity = totalCapacity / Math.max(1, capacities.length);
    int medianCount = computeMedianBacklog(leaderships);
    for (ShardLeadership leadership : leaderships) {
      weights.addTo(leadership.leaderId(), leadership.getWeight());
      if ((leadership.backlogCount() == 0 && medianCount == 0)
          || leadership.backlogCount() - medianCount >= MIN_LAG_COUNT
          || getNode(leadership.leaderId()).capacity() < MAX_EVICTION_SHARE * meanCapacity) {
        listMovableLeaderships(leadership.leaderId()).add(leadership);
      }
    }
  }

  static int computeMedianBacklog(List<ShardLeadership> leaderships) {
    int[] counts = leaderships.stream().mapToInt(ShardLeadership::backlogCount).sorted().toArray();
    return counts.length == 0 ? 0 : counts[(counts.length - 1) / 2];
  }

  /**
   * Returns the moves that unload the costliest busy nodes, or else the returns to preferred
   * leaders that keep the balance. {@code nodes} has every leader, by its id.
   */
  public static List<LeaderMove> planMoves(
      Map<Integer, NodeLoad> nodes, List<ShardLeadership> leaderships) {
    LeaderPlanner planner = new LeaderPlanner(nodes, leaderships);
    List<Transfer> transfers = planner.planUnloading();
    boolean isReturn = transfers.isEmpty();
    return (isReturn ? planner.planReturns() : transfers)
        .stream()
            .map(
                transfer ->
                    LeaderMove.newBuilder()
                        .setShard(transfer.leadership().shard())
                        .setSourceId(transfer.leadership().leaderId())
                        .setDestinationId(transfer.destinationId())
                        .setIsReturn(isReturn)
                        .build())
            .toList();
  }

  /** Returns the voters that have far more capacity than the root leader, the fastest first. */
  public static List<Integer> listRootSuccessors(
      Map<Integer, NodeLoad> nodes, int leaderId, List<Integer> voterIds) {
    LeaderPlanner planner = new LeaderPlanner(nodes, List.of());
    return voterIds.stream()
        .filter(id -> nodes.containsKey(leaderId) && planner.getNode(id).acceptsLeaderships())
        .filter(id -> !planner.sharesCpuSet(leaderId, id))
        .filter(
            id ->
                planner.getNode(id).capacity()
                    > MIN_ROOT_GAIN * planner.getNode(leaderId).capacity())
        .sorted(Comparator.comparingDouble(id -> -planner.getNode(id).capacity()))
        .toList();
  }

  private List<Transfer> planUnloading() {
    double meanCost =
        leaderships.stream().mapToDouble(ShardLeadership::getWeight).sum() / totalCapacity;
    List<Integer> sourceIds = new ArrayList<>(movableLeaderships.keySet());
    sourceIds.removeIf(id -> !getNode(id).isBusy());
    List<Transfer> transfers = new ArrayList<>();
    while (!sourceIds.isEmpty()) {
      sourceIds.sort(Comparator.comparingDouble(id -> computeCost(id, 0)));
      int sourceId = sourceIds.getLast();
      if (computeCost(sourceId, 0) <= MIN_IMBALANCE * meanCost) {
        break;
      }
      findBestChain(sourceId)
          .ifPresentOrElse(
              chain -> {
                chain.transfers().forEach(this::applyTransfer);
                transfers.addAll(chain.transfers());
              },
              sourceIds::removeLast);
    }
    return transfers;
  }

  /** Searches breadth first, so it finds the shortest chain to each node. */
  private Optional<Chain> findBestChain(int sourceId) {
    Chain best = null;
    double maxCost = computeCost(sourceId, 0) / MIN_GAIN;
    double bestCost = maxCost;
    Set<Integer> reachedIds = new HashSet<>(Set.of(sourceId));
    Queue<Chain> chains = new ArrayDeque<>(List.of(new Chain(sourceId, List.of())));
    for (Chain chain = chains.poll(); chain != null; chain = chains.poll()) {
      for (Transfer transfer : listTransfers(chain.endId())) {
        int endId = transfer.destinationId();
        double addedWeight =
            chain.transfers().isEmpty()
                ? 0
                : chain.transfers().getLast().getWeight() - transfer.getWeight();
        if ((addedWeight > 0 && computeCost(chain.endId(), addedWeight) > maxCost)
            || !reachedIds.add(endId)) {
          continue;
        }
        Chain extended =
            new Chain(
                endId, Stream.concat(chain.transfers().stream(), Stream.of(transfer)).toList());
        if (extended.transfers().size() < MAX_CHAIN_LENGTH) {
          chains.add(extended);
        }
        double cost =
            computeCost(endId, transfer.getWeight())
                * Math.pow(TRANSFER_PENALTY, chain.transfers().size());
        if (cost < bestCost && !sharesCpuSet(sourceId, endId)) {
          best = extended;
          bestCost = cost;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** Lists the heaviest first, and then those to preferred leaders, which need no later return. */
  private List<Transfer> listTransfers(int sourceId) {
    return listMovableLeaderships(sourceId).stream()
        .flatMap(
            leadership ->
                leadership.candidateIds().stream().map(id -> new Transfer(leadership, id)))
        .filter(this::isPossible)
        .sorted(
            Comparator.comparingDouble(Transfer::getWeight)
                .reversed()
                .thenComparing(
                    transfer -> transfer.destinationId() != transfer.leadership().preferredId()))
        .toList();
  }

  /** Starts from all returns, because some keep the balance only together, as those of a cycle. */
  private List<Transfer> planReturns() {
    List<Transfer> returns = new ArrayList<>();
    Int2DoubleOpenHashMap weightChanges = new Int2DoubleOpenHashMap();
    for (ShardLeadership leadership : leaderships) {
      Transfer transfer = new Transfer(leadership, leadership.preferredId());
      if (isPossible(transfer)
          && (listMovableLeaderships(leadership.leaderId()).contains(leadership)
              || !getNode(leadership.leaderId()).isBusy()
              || sharesCpuSet(leadership.leaderId(), leadership.preferredId()))) {
        returns.add(transfer);
        transfer.moveWeight(weightChanges, 1);
      }
    }
    while (true) {
      Optional<Transfer> harmful =
          returns.stream()
              .filter(transfer -> !keepsBalance(transfer, weightChanges))
              .min(
                  Comparator.comparingDouble(
                      transfer -> computeCost(transfer.leadership().leaderId(), 0)));
      if (harmful.isEmpty()) {
        return returns;
      }
      returns.remove(harmful.get());
      harmful.get().moveWeight(weightChanges, -1);
    }
  }

  private boolean keepsBalance(Transfer transfer, Int2DoubleOpenHashMap weightChanges) {
    int sourceId = transfer.leadership().leaderId();
    int destinationId = transfer.destinationId();
    double margin = getNode(sourceId).isBusy() ? 1 / RETURN_MARGIN : RETURN_MARGIN;
    return sharesCpuSet(sourceId, destinationId)
        || computeCost(destinationId, weightChanges.get(destinationId))
            <= margin * computeCost(sourceId, 0);
  }

  private boolean isPossible(Transfer transfer) {
    NodeLoad destination = nodes.get(transfer.destinationId());
    return transfer.destinationId() != transfer.leadership().leaderId()
        && transfer.leadership().candidateIds().contains(transfer.destinationId())
        && destination != null
        && destination.acceptsLeaderships()
        && (destination.capacity() >= MIN_DESTINATION_SHARE * meanCapacity
            || sharesCpuSet(transfer.leadership().leaderId(), transfer.destinationId()));
  }

  private void applyTransfer(Transfer transfer) {
    listMovableLeaderships(transfer.leadership().leaderId()).remove(transfer.leadership());
    transfer.moveWeight(weights, 1);
  }

  private double computeCost(int nodeId, double addedWeight) {
    NodeLoad node = getNode(nodeId);
    return (node.fixedLoad() + weights.get(nodeId) + addedWeight) / node.capacity();
  }

  /** A transfer between such nodes frees no CPU time, and their measurements differ by noise. */
  private boolean sharesCpuSet(int nodeId, int otherNodeId) {
    return getNode(nodeId).cpuSet().equals(getNode(otherNodeId).cpuSet());
  }

  private List<ShardLeadership> listMovableLeaderships(int nodeId) {
    return movableLeaderships.computeIfAbsent(nodeId, _ -> new ArrayList<>());
  }

  private NodeLoad getNode(int nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }
}
