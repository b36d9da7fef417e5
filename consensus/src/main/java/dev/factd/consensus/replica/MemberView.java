package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports committed members to the state machine, and publishes how the log's configurations differ
 * from them. Any thread may call the getters.
 */
final class MemberView {
  private final RaftCore core;
  private final StateMachine stateMachine;
  private final CommittedMembers knownMembers;

  private @Nullable Members reportedMembers;
  private long deliveredIndex;
  private long acceptedSnapshotIndex;
  private @Nullable Membership publishedMembership;
  private volatile Quorum quorum = Quorum.UNKNOWN;
  private volatile List<Integer> outgoingVoters = List.of();

  MemberView(RaftCore core, StateMachine stateMachine, CommittedMembers knownMembers) {
    this.core = core;
    this.stateMachine = stateMachine;
    this.knownMembers = knownMembers;
  }

  /** See {@link ConsensusGroup#getQuorum}. */
  Quorum getQuorum() {
    return quorum;
  }

  /** See {@link ConsensusGroup#listOutgoingVoters}. */
  List<Integer> getOutgoingVoters() {
    return outgoingVoters;
  }

  boolean isLastConfigurationReported() {
    return core.getMembership().members().equals(reportedMembers);
  }

  /** These stand in for a missing snapshot, and define no quorum. */
  void reportKnownMembers() {
    stateMachine.onMembersChange(knownMembers);
  }

  /** Makes the quorum unknown until the state machine has the snapshot at {@code index}. */
  void recordAcceptedSnapshot(long index) {
    acceptedSnapshotIndex = index;
    quorum = Quorum.UNKNOWN;
  }

  void recordDeliveredIndex(long index) {
    deliveredIndex = index;
  }

  void deliverSnapshot(SnapshotInfo snapshot) {
    reportedMembers = null;
    deliverConfiguration(snapshot.membership(), snapshot.position());
  }

  void deliverConfiguration(Membership membership, LogPosition position) {
    Members members = membership.getEffectiveMembers();
    if (!members.equals(reportedMembers)) {
      reportedMembers = members;
      stateMachine.onMembersChange(new CommittedMembers(members, position));
    }
    deliveredIndex = position.index();
    publishedMembership = null;
    publishChanges();
  }

  @SuppressWarnings("ReferenceEquality") // Equal memberships may have others between them.
  void publishChanges() {
    Membership membership = core.getMembership();
    if (membership != publishedMembership
        && reportedMembers != null
        && deliveredIndex >= acceptedSnapshotIndex) {
      publishedMembership = membership;
      quorum = core.getQuorum(deliveredIndex);
      outgoingVoters = membership.listOmittedVoters(reportedMembers);
    }
  }
}
