package dev.factd.core.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.factd.core.wire.ClusterLayout;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the root voters. A voter is replaced in two steps: one addition and one removal. */
final class VoterPlanner {
  private VoterPlanner() {}

  /** Returns the current voters, or a list that differs from them by one node. */
  static List<Integer> planVoters(
      ClusterLayout layout, ClusterObservation observation, NodePool pool) {
    Set<Integer> logVoters = observation.rootVoters();
    List<Integer> voters = layout.getVotersList();
    List<Integer> missingIds = voters.stream().filter(id -> !logVoters.contains(id)).toList();
    // Beside a demoted voter, the log can drop another one only once a replacement votes.
    boolean needsReplacement =
        !missingIds.isEmpty()
            && voters.size() - missingIds.size() < ReplicaCounts.getRootVoterCount(layout) - 1;
    if (!(voters.containsAll(logVoters) || needsReplacement)
        || !missingIds.stream().allMatch(id -> hasFailed(id, pool))) {
      // The log has not followed the last step. It never includes a node that does not catch up.
      return voters;
    }
    List<Integer> next;
    if (voters.size() > ReplicaCounts.getRootVoterCount(layout)) {
      next = removeWorstVoter(voters, pool);
    } else {
      next =
          findAddition(layout, pool)
              .map(
                  id ->
                      findEarlyRemoval(layout, missingIds, pool)
                          .map(failedId -> Layouts.subtract(voters, List.of(failedId)))
                          .orElseGet(() -> Layouts.append(voters, id)))
              .orElse(voters);
    }
    return 2 * next.stream().filter(pool::isReady).count() > next.size() ? next : voters;
  }

  /**
   * Returns a failed voter that should go before its replacement comes. Otherwise the addition
   * would raise the quorum, and every barrier would need the new node.
   */
  private static Optional<Integer> findEarlyRemoval(
      ClusterLayout layout, List<Integer> missingIds, NodePool pool) {
    List<Integer> voters = layout.getVotersList();
    return voters.stream()
        .filter(id -> !pool.isReady(id) && isReplaceable(id, voters, pool))
        .min(comparing(id -> !missingIds.contains(id)))
        .filter(_ -> voters.size() > 1 && voters.size() == ReplicaCounts.getRootVoterCount(layout));
  }

  private static boolean hasFailed(int nodeId, NodePool pool) {
    return (pool.isEvicted(nodeId) || pool.isSilent(nodeId)) && !pool.isReady(nodeId);
  }

  /**
   * Every learner has the log, so a silent voter is replaced long before it is dead. It does not
   * take a destination that a leaving voter needs.
   */
  private static boolean isReplaceable(int nodeId, List<Integer> voters, NodePool pool) {
    long reservedCount =
        voters.stream()
            .filter(id -> pool.isLeaving(id) && !(pool.isReady(id) && pool.isEvicted(nodeId)))
            .count();
    return pool.isLeaving(nodeId)
        || (pool.isSilent(nodeId) && countSuccessors(nodeId, voters, pool) > reservedCount);
  }

  /**
   * Until a voter is dead, its vote gives no zone or machine a majority of five. Two of three
   * voters outlast no further failure, so that group accepts such a majority, with {@link
   * RootWitnesses}.
   */
  private static long countSuccessors(int nodeId, List<Integer> voters, NodePool pool) {
    Set<NodePool.Domain> criticalDomains = pool.findCriticalDomains(voters);
    boolean acceptsMajority = pool.isEvicted(nodeId) || pool.hasThreeRootVoters();
    return pool.listDestinations(voters).stream()
        .map(id -> pool.findCriticalDomains(Layouts.replace(voters, nodeId, id)))
        .filter(domains -> acceptsMajority || criticalDomains.containsAll(domains))
        .count();
  }

  private static Optional<Integer> findAddition(ClusterLayout layout, NodePool pool) {
    List<Integer> voters = layout.getVotersList();
    List<Integer> retained =
        voters.stream().filter(id -> !isReplaceable(id, voters, pool)).toList();
    List<Integer> destinations = pool.listDestinations(voters);
    if (retained.size() < ReplicaCounts.getRootVoterCount(layout)) {
      return destinations.stream()
          .min(comparingInt(id -> pool.computeCollisionCost(Layouts.append(retained, id))));
    }
    int cost = pool.computeCollisionCost(voters);
    if (cost == 0 || !voters.stream().allMatch(pool::isReady)) {
      return Optional.empty();
    }
    return destinations.stream()
        .filter(
            id ->
                pool.computeCollisionCost(removeWorstVoter(Layouts.append(voters, id), pool))
                    < cost)
        .findFirst();
  }

  private static List<Integer> removeWorstVoter(List<Integer> voters, NodePool pool) {
    int worst =
        voters.stream()
            .min(
                comparing((Integer id) -> !(pool.isLeaving(id) && !pool.isReady(id)))
                    .thenComparing(id -> !pool.isEvicted(id))
                    .thenComparing(id -> !pool.isSilent(id))
                    .thenComparingInt(
                        id -> pool.computeCollisionCost(Layouts.subtract(voters, List.of(id)))))
            .orElseThrow();
    return Layouts.subtract(voters, List.of(worst));
  }
}
