package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.protocol.ReplicaStatus;
import org.junit.jupiter.api.Test;

class ReplicaStatusTest {
  private final ConsensusGroup groupInTerm4 =
      Reflection.newProxy(
          ConsensusGroup.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "getVotingTerm" -> 4L;
                case "getAppliedIndex", "getCommitWaitSeconds" -> 0L;
                default -> "";
              });

  @Test
  void leaderThatHasVotedForItsSuccessorReportsTheTermThatItLeads() {
    assertThat(ReplicaStatuses.describeReplica(groupInTerm4, 3L))
        .isEqualTo(ReplicaStatus.newBuilder().setIsLeader(true).setTerm(3).build());
  }

  @Test
  void followerReportsItsVotingTerm() {
    assertThat(ReplicaStatuses.describeReplica(groupInTerm4, null))
        .isEqualTo(ReplicaStatus.newBuilder().setTerm(4).build());
  }
}
