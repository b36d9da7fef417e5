package dev.factd.consensus;

import dev.factd.consensus.replica.ReplicaLoop;
import java.util.List;
import java.util.Set;

/** Opens the replicas of one node. */
public interface ConsensusFactory {
  /**
   * Opens a replica without blocking. It loads its snapshot, replays its log and then rejoins.
   *
   * @param groupId 0 for the root group, otherwise the shard plus 1
   * @param knownMembers the members to assume if the disk names none or older ones; a node that is
   *     not among them waits until a leader adds it. They must be at least as new as those that
   *     allowed this node to delete an earlier replica of the group.
   * @param preferredLeader the node that campaigns first when the group has no leader
   * @param loop runs the replica, and its calls to {@code stateMachine}
   */
  ConsensusGroup openGroup(
      int groupId,
      CommittedMembers knownMembers,
      int preferredLeader,
      StateMachine stateMachine,
      ReplicaLoop loop);

  /**
   * Starts to decode the stored snapshot of a group that is not open, without blocking. The next
   * {@link #openGroup} uses the result if the replica still has the same snapshot. This changes no
   * file and sends no message, so it is safe with an outdated layout. A factory may ignore it.
   */
  default void preloadSnapshot(int groupId, SnapshotPreloader preloader) {}

  /** Frees the result of {@link #preloadSnapshot} for a group that will not be opened. */
  default void discardPreloadedSnapshot(int groupId) {}

  /** Deletes, without blocking, any files of a replica that this run of the node has not opened. */
  void deleteGroup(int groupId);

  /**
   * Moves any files of a replica aside for the operator, without blocking. It first stops the
   * replica if that is open. The group's next replica on this node starts empty.
   */
  void quarantineGroup(int groupId);

  /**
   * Declares that a group was created during this run of the node. No recovery flag concerns it,
   * and its first replica here has forgotten nothing, so a majority of such replicas can found the
   * group.
   */
  void markNewGroup(int groupId);

  /**
   * Lets the next replica of {@code groupId} set damaged files aside, and found the group although
   * this node has such files of it. A new group needs no such call.
   */
  void ignoreDamagedCopies(int groupId);

  /** Returns the ids of the groups that have files on this node. It reads one directory. */
  List<Integer> listStoredGroupIds();

  /**
   * Makes the next {@link #openGroup} of {@code groupId} drop all members but {@code survivorIds},
   * and start a {@link RecoveryEpoch}. Every survivor must make the same call.
   */
  void forceMembersAtOpen(int groupId, Set<Integer> survivorIds);

  /**
   * Has the effect of a start with a trusted disk, with a {@link RecoveryEpoch} of at least {@code
   * term}. Call it before the first {@link #openGroup}.
   */
  void trustDiskAtOpen(long term);
}
