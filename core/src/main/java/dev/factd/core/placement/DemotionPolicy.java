package dev.factd.core.placement;

import dev.factd.consensus.Members;
import dev.factd.core.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Makes a silent voter a learner until its node serves again. A restarted replica must hear from
 * the other voters, so a dead one would otherwise block every restart. The change is an entry of
 * the group's log, which the old and the new voters both commit.
 *
 * @param silentNodeIds the nodes that have sent no heartbeat for several seconds
 * @param unresponsiveNodeIds the nodes that may be unable to store an entry, silent ones included
 * @param servingNodeIds the nodes that have joined the cluster and pass barriers
 */
public record DemotionPolicy(
    int replicaCount,
    Set<Integer> silentNodeIds,
    Set<Integer> unresponsiveNodeIds,
    Set<Integer> servingNodeIds) {
  /**
   * Returns {@code desired} with its absent voters as learners. No demotion makes a quorum smaller
   * than a majority of {@code replicaCount}.
   *
   * @param demotableIds excludes a move's destination, which must vote before the source leaves
   */
  public Members applyDemotions(
      Members desired, List<Integer> currentVoters, List<Integer> demotableIds) {
    int minimumQuorum = Math.min(getQuorum(replicaCount), getQuorum(currentVoters.size()));
    // A change that cannot commit blocks the group until its leader withdraws it.
    boolean hasResponsiveQuorum =
        currentVoters.stream().filter(id -> !unresponsiveNodeIds.contains(id)).count()
            >= getQuorum(currentVoters.size());
    // Nodes that are already demoted come first, so that they are not swapped for another.
    List<Integer> absentIds =
        desired.voters().stream()
            .filter(demotableIds::contains)
            .filter(
                id ->
                    currentVoters.contains(id)
                        ? hasResponsiveQuorum && silentNodeIds.contains(id)
                        : !(hasResponsiveQuorum && servingNodeIds.contains(id)))
            .sorted(Comparator.comparing(currentVoters::contains))
            .toList();
    List<Integer> voters = new ArrayList<>(desired.voters());
    List<Integer> learners = new ArrayList<>(desired.learners());
    for (Integer nodeId : absentIds) {
      if (voters.size() > 1 && getQuorum(voters.size() - 1) >= minimumQuorum) {
        voters.remove(/* element */ nodeId);
        learners.add(nodeId);
      }
    }
    return new Members(voters, learners);
  }

  /**
   * Returns the members that a shard's leader should reach next. Until every desired voter votes,
   * they include the outgoing ones, which are demoted and promoted like any other.
   */
  public Members planShardMembers(Placement placement, List<Integer> currentVoters) {
    List<Integer> replicas = placement.getReplicasList();
    List<Integer> desired = Layouts.getDesiredReplicas(placement);
    Members complete = applyDemotions(new Members(desired, List.of()), currentVoters, replicas);
    if (currentVoters.containsAll(complete.voters())) {
      return complete;
    }
    List<Integer> destinations = Layouts.listDestinations(placement);
    List<Integer> copyingIds = Layouts.subtract(destinations, currentVoters);
    // Once the destinations vote, the source may be deleted at any time, so it never rejoins.
    List<Integer> retained =
        Layouts.union(copyingIds.isEmpty() ? desired : replicas, currentVoters);
    Members interim =
        applyDemotions(
            new Members(retained, List.of()),
            currentVoters,
            Layouts.subtract(retained, destinations));
    return new Members(Layouts.union(interim.voters(), copyingIds), interim.learners());
  }

  private static int getQuorum(int voterCount) {
    return voterCount / 2 + 1;
  }
}
