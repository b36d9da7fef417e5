package dev.factd.core.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.factd.core.wire.ClusterLayout;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the root voters. A voter is replaced in two steps: one addition, then one removal. */
final class VoterPlanner {
  private VoterPlanner() {}

  /** Returns the current voters, or a list that differs from them by one node. */
  static List<Integer> planVoters(
      ClusterLayout layout, ClusterObservation observation, NodePool pool) {
    Set<Integer> logVoters = observation.rootVoters();
    List<Integer> voters = layout.getVotersList();
    List<Integer> next;
    if (!logVoters.equals(Set.copyOf(voters))) {
      // The log has not followed the last step, and never will if it waits for a silent node.
      next =
          voters.stream()
              .filter(id -> !logVoters.contains(id) && pool.isSilent(id))
              .findFirst()
              .map(id -> Layouts.subtract(voters, List.of(id)))
              .orElse(voters);
    } else if (voters.size() > layout.getReplicaCount()) {
      next = removeWorstVoter(voters, pool);
      // A voter that lacks the addition would revive the old voters, together with the wiped disk
      // of the removed one and one lost disk.
      if (next.stream()
          .anyMatch(id -> observation.laggingRootVoters().contains(id) && !pool.isEvicted(id))) {
        return voters;
      }
    } else {
      next = findAddition(layout, pool).map(id -> Layouts.append(voters, id)).orElse(voters);
    }
    return 2 * next.stream().filter(pool::isReady).count() > next.size() ? next : voters;
  }

  private static Optional<Integer> findAddition(ClusterLayout layout, NodePool pool) {
    List<Integer> voters = layout.getVotersList();
    List<Integer> retained = voters.stream().filter(id -> !pool.isEvicted(id)).toList();
    List<Integer> destinations = pool.listDestinations(voters);
    if (retained.size() < layout.getReplicaCount()) {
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
                comparing((Integer id) -> !pool.isEvicted(id))
                    .thenComparing(id -> !pool.isSilent(id))
                    .thenComparingInt(
                        id -> pool.computeCollisionCost(Layouts.subtract(voters, List.of(id)))))
            .orElseThrow();
    return Layouts.subtract(voters, List.of(worst));
  }
}
