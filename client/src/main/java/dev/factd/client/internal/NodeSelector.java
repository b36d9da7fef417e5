package dev.factd.client.internal;

import com.google.common.collect.Lists;
import dev.factd.protocol.ShardInfo;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ranks the nodes for the calls that any node can serve. I/O thread only.
 *
 * <p>Each client has a fixed order of preference, which starts at a random node and covers all
 * shards with few nodes. Measurements only remove nodes from that order. So clients spread evenly
 * over the fast nodes, and do not all move to the fastest one.
 */
public final class NodeSelector {
  /** A node is slow above 1.5 times the latency of the fastest node, plus this. */
  private static final long LATENCY_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Gives the clients of one process different first nodes. */
  private static final AtomicInteger NEXT_ROTATION =
      new AtomicInteger(new SecureRandom().nextInt(1 << 20));

  private final int rotation = NEXT_ROTATION.getAndIncrement();
  private final Map<Integer, BitSet> shardsByNodeId = new HashMap<>();
  private List<NodeConnection> nodesInIdOrder = List.of();
  private List<List<Integer>> replicasByShard = List.of();
  private Set<Integer> zoneNodeIds = Set.of();

  /** In order of preference. */
  private List<NodeConnection> nodes = List.of();

  private int probeIndex;

  /** A response within this time shows that its node is not slow. 0 while a node needs samples. */
  private long fastNanos;

  private List<Integer> slowNodeIds = List.of();

  NodeSelector() {}

  /** Returns whether any node can take a call. */
  public boolean hasNode() {
    for (NodeConnection node : nodes) {
      if (node.isDirect()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the nodes for an attempt, best first. It omits unresponsive nodes, and then {@code
   * failedNodes}, unless no others remain. It never has one of {@code excludedNodes}.
   */
  public List<NodeConnection> rankNodes(
      Collection<NodeConnection> failedNodes,
      Collection<NodeConnection> excludedNodes,
      long nowNanos) {
    List<NodeConnection> rankedNodes = new ArrayList<>(nodes.size());
    int bestTier = 0;
    double bestShare = 0;
    for (NodeConnection node : nodes) {
      int tier = (node.getHealth().isResponsive() ? 2 : 0) + (failedNodes.contains(node) ? 0 : 1);
      if (!node.isDirect() || excludedNodes.contains(node) || tier < bestTier) {
        continue;
      }
      if (tier > bestTier) {
        bestTier = tier;
        bestShare = 0;
        rankedNodes.clear();
      }
      rankedNodes.add(node);
      bestShare = Math.max(bestShare, node.getHealth().getShare(nowNanos));
    }
    // Shares count relative to the best, so a slow node stays last when all others have stalled
    // too.
    double requiredShare = bestShare * ThreadLocalRandom.current().nextDouble();
    rankedNodes.sort(
        Comparator.comparing((NodeConnection node) -> slowNodeIds.contains(node.getId()))
            .thenComparing(node -> node.getHealth().getShare(nowNanos) < requiredShare));
    return rankedNodes;
  }

  List<NodeConnection> getPreferenceOrder() {
    return nodes;
  }

  public boolean hasEveryShard(NodeConnection node) {
    return getShards(node).cardinality() == replicasByShard.size();
  }

  /** Returns the first of {@code rankedNodes} with a replica of the shard, or else the first. */
  public NodeConnection chooseReplica(List<NodeConnection> rankedNodes, int shard) {
    for (NodeConnection node : rankedNodes) {
      if (getShards(node).get(shard)) {
        return node;
      }
    }
    return rankedNodes.get(0);
  }

  /**
   * Ranks the nodes that the cluster reports as slow last, also after those that this client finds
   * slow.
   */
  void setSlowNodeIds(List<Integer> nodeIds) {
    slowNodeIds = nodeIds;
  }

  /**
   * Orders the nodes by greedy set cover, if they or their replicas have changed. Those with {@code
   * newZoneIds} are in the client's zone, and come first.
   */
  void updateNodes(List<NodeConnection> newNodes, List<ShardInfo> shards, Set<Integer> newZoneIds) {
    List<List<Integer>> newReplicas = Lists.transform(shards, ShardInfo::getReplicasList);
    if (newNodes.equals(nodesInIdOrder)
        && newReplicas.equals(replicasByShard)
        && newZoneIds.equals(zoneNodeIds)) {
      return;
    }
    zoneNodeIds = newZoneIds;
    nodesInIdOrder = newNodes;
    replicasByShard = newReplicas;
    shardsByNodeId.clear();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (int nodeId : newReplicas.get(shard)) {
        shardsByNodeId.computeIfAbsent(nodeId, unused -> new BitSet()).set(shard);
      }
    }
    List<NodeConnection> remainingNodes = new ArrayList<>(newNodes);
    Collections.rotate(remainingNodes, rotation);
    BitSet coveredShards = new BitSet();
    nodes = new ArrayList<>();
    while (!remainingNodes.isEmpty()) {
      NodeConnection next =
          Collections.min(
              remainingNodes,
              Comparator.comparing((NodeConnection node) -> !zoneNodeIds.contains(node.getId()))
                  .thenComparingDouble(node -> computeCoveredFraction(node, coveredShards)));
      remainingNodes.remove(next);
      nodes.add(next);
      coveredShards.or(getShards(next));
    }
  }

  /** Probes the nodes in use and one other, and compares all with the fastest. */
  void measureNodes(long nowNanos) {
    boolean isActive = false;
    boolean needsSamples = false;
    long bestNanos = NodeHealth.PROBE_TIMEOUT_NANOS;
    for (NodeConnection node : nodes) {
      NodeHealth health = node.getHealth();
      if (!node.isDirect()) {
        continue;
      }
      if (health.isResponsive()) {
        isActive |= health.probeIfUsed(nowNanos, fastNanos);
        needsSamples |= health.needsSamples();
        bestNanos = Math.min(bestNanos, health.getLatencyNanos());
      } else {
        health.sendProbe(nowNanos);
        node.pollRoute();
      }
    }
    if (isActive) {
      probeIndex = (probeIndex + 1) % nodes.size();
      nodes.get(probeIndex).getHealth().sendProbe(nowNanos);
    }
    long limitNanos = bestNanos + bestNanos / 2 + LATENCY_TOLERANCE_NANOS;
    fastNanos = needsSamples ? 0 : limitNanos;
    nodes.forEach(node -> node.getHealth().applyLatencyLimit(nowNanos, limitNanos));
  }

  /** A count in place of the fraction would make every client start at the largest node. */
  private double computeCoveredFraction(NodeConnection node, BitSet coveredShards) {
    return getShards(node).stream()
        .map(shard -> coveredShards.get(shard) ? 1 : 0)
        .average()
        .orElse(1);
  }

  private BitSet getShards(NodeConnection node) {
    return shardsByNodeId.computeIfAbsent(node.getId(), unused -> new BitSet());
  }
}
