package dev.factd.consensus;

import java.util.List;

/**
 * The members that a group has committed as of {@code position}. The members that found a group
 * have the position {@link LogPosition#EMPTY}.
 *
 * @param targetVoters the voters of a change that may have committed since, or empty
 * @param abandonedVoters the other nodes that an earlier target of that change may have made voters
 * @param replicaCount the number of voters that the group is meant to have
 * @param awaitsLearners whether voters that have all restarted also wait for demoted voters and
 *     other learners
 * @param removedNodes the nodes that have left the cluster, although a log may still list them
 * @param awaitsAdmission whether another node has supplied these members to a new data directory.
 *     They may predate the removal of this node.
 * @param takeover the changes of voters that no joint configuration has announced
 */
public record CommittedMembers(
    Members members,
    LogPosition position,
    List<Integer> targetVoters,
    List<Integer> abandonedVoters,
    int replicaCount,
    boolean awaitsLearners,
    List<Integer> removedNodes,
    boolean awaitsAdmission,
    Takeover takeover) {
  public CommittedMembers(
      Members members,
      LogPosition position,
      List<Integer> targetVoters,
      List<Integer> abandonedVoters,
      int replicaCount,
      boolean awaitsLearners,
      List<Integer> removedNodes,
      boolean awaitsAdmission) {
    this(
        members,
        position,
        targetVoters,
        abandonedVoters,
        replicaCount,
        awaitsLearners,
        removedNodes,
        awaitsAdmission,
        Takeover.NONE);
  }

  public CommittedMembers(
      Members members, LogPosition position, List<Integer> targetVoters, int replicaCount) {
    this(members, position, targetVoters, List.of(), replicaCount, false, List.of(), false);
  }

  /** Replica counts are odd, so an even number of voters includes one that is being replaced. */
  public CommittedMembers(Members members, LogPosition position) {
    this(members, position, List.of(), (members.voters().size() - 1) | 1);
  }

  /** Returns whether {@code nodeId} is a voter of a group that is not known to have a log. */
  public boolean isFoundingVoter(int nodeId) {
    return position.equals(LogPosition.EMPTY) && members.voters().contains(nodeId);
  }

  /** Returns the same members for a group that is known to have a log, so none may found it. */
  public CommittedMembers requireLog() {
    return new CommittedMembers(
        members,
        LogPosition.max(position, new LogPosition(1, 1)),
        targetVoters,
        abandonedVoters,
        replicaCount,
        awaitsLearners,
        removedNodes,
        awaitsAdmission,
        takeover);
  }

  public static CommittedMembers createFounding(Members members) {
    return new CommittedMembers(members, LogPosition.EMPTY);
  }
}
