package dev.factd.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.rpc.Peers;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuorumTrackerTest {
  private static final Members THREE_VOTERS = new Members(List.of(0, 1, 2), List.of());
  private static final Members TWO_VOTERS = new Members(List.of(0, 1), List.of());

  private final QuorumTracker tracker = new QuorumTracker();

  @BeforeEach
  void appendDemotion() {
    addConfiguration(1, THREE_VOTERS);
    tracker.recordReportedMembers(1);
    addConfiguration(5, TWO_VOTERS);
  }

  @Test
  void earlierVotersCountUntilTheStateMachineHasTheChange() {
    assertThat(tracker.getQuorum().voterSets())
        .containsExactly(THREE_VOTERS.voters(), TWO_VOTERS.voters());

    tracker.recordReportedMembers(5);
    assertThat(tracker.getQuorum().voterSets()).containsExactly(TWO_VOTERS.voters());
  }

  @Test
  void truncatedConfigurationNoLongerCounts() {
    tracker.truncateSuffix(4);

    assertThat(tracker.getQuorum().voterSets()).containsExactly(THREE_VOTERS.voters());
  }

  @Test
  void quorumIsUnknownUntilTheStateMachineHasALoadedSnapshot() {
    tracker.recordLoadedSnapshot(9, new Membership(THREE_VOTERS, List.of()));
    assertThat(tracker.getQuorum()).isEqualTo(Quorum.UNKNOWN);

    tracker.recordReportedMembers(9);
    assertThat(tracker.getQuorum().voterSets()).containsExactly(THREE_VOTERS.voters());
  }

  private void addConfiguration(long index, Members members) {
    tracker.add(
        new ConfigurationEntry(
            new LogId(index, 1), Peers.toConfiguration(members), new Configuration()));
  }
}
