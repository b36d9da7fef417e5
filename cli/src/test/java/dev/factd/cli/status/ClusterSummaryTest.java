package dev.factd.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.factd.client.NodeReport;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterSummaryTest {
  private static final String ROOT_LEADER =
      "is_ready: true root { is_leader: true } topology { shards {} }";

  @Test
  void countsEachShardOnceAtItsNewestLeader() throws IOException {
    ClusterSummary summary =
        new ClusterSummary(
            List.of(
                parseReport(
                    0, ROOT_LEADER + "shards { replica { term: 1 } leader { stale_count: 9 } }"),
                parseReport(
                    1, "is_ready: true shards { replica { term: 2 } leader { stale_count: 4 } }")));
    assertThat(summary.sumOverLeaders(LeaderStatus::getStaleCount)).isEqualTo(4);
    assertThat(Problems.findProblems(summary)).isEmpty();
  }

  @Test
  void factsAreValidOnlyAfterTheScanReachesTheRevision() throws IOException {
    ClusterSummary summary = summarizeLeader(1, "scanned_revision: 5");
    assertThat(summary.isEveryFactValid(5)).isTrue();
    assertThat(summary.isEveryFactValid(6)).isFalse();
    assertThat(summarizeLeader(1, "is_scanning: true").isEveryFactValid(0)).isFalse();
  }

  @Test
  void nodeWithoutALayoutProvesNoFactValid() {
    NodeReport report =
        new NodeReport(NodeInfo.getDefaultInstance(), NodeStatus.getDefaultInstance(), null);
    assertThat(new ClusterSummary(List.of(report)).isEveryFactValid(0)).isFalse();
  }

  @Test
  void lostShardOutsideTheLayoutAndStalledDiskAreProblems() throws IOException {
    String status =
        """
        is_ready: true is_disk_stalled: true root { is_leader: true }
        topology { shards {} lost_shards: 1 } shards { leader { scanned_revision: 5 } }
        """;
    ClusterSummary summary = new ClusterSummary(List.of(parseReport(0, status)));
    assertThat(summary.getLeaderlessShards()).containsExactly(1);
    assertThat(summary.isEveryFactValid(5)).isFalse();
    assertThat(Problems.findProblems(summary)).anyMatch(text -> text.contains("a stalled disk"));
  }

  @Test
  void leaderThatCommitsNothingIsAProblem() throws IOException {
    String status =
        """
        is_ready: true root { is_leader: true commit_wait_seconds: 2 } topology { shards {} }
        shards { replica { commit_wait_seconds: 1 } leader {} }
        """;
    assertThat(Problems.findProblems(new ClusterSummary(List.of(parseReport(0, status)))))
        .singleElement()
        .asString()
        .startsWith("Node 0 has committed nothing in the root group for");
  }

  @Test
  void overdueRecordIsNamedAsTheCauseOfAnUnreadyNode() throws IOException {
    String status = "has_overdue_record: true root { is_leader: true }";
    assertThat(Problems.findProblems(new ClusterSummary(List.of(parseReport(0, status)))))
        .singleElement()
        .asString()
        .startsWith("Node 0 refuses reads until the root group commits the expiry");
  }

  @Test
  void twoRootLeadersAreAProblem() throws IOException {
    ClusterSummary summary =
        new ClusterSummary(List.of(parseReport(0, ROOT_LEADER), parseReport(2, ROOT_LEADER)));
    assertThat(Problems.findProblems(summary))
        .anyMatch(text -> text.contains("2 leaders, on the nodes [0, 2]"));
  }

  @Test
  void commitCounterRestartsWithEachTerm() throws IOException {
    ClusterSummary previous = summarizeLeader(1, "commit_count: 100");
    assertThat(summarizeLeader(1, "commit_count: 130").countCommitsSince(previous)).isEqualTo(30);
    assertThat(summarizeLeader(2, "commit_count: 7").countCommitsSince(previous)).isEqualTo(7);
  }

  @Test
  void namesWhatBlocksRepairs() throws IOException {
    ClusterSummary summary =
        summarizeLeader(
            1,
            """
            functions { function: 'quote' version: 2 stale_count: 1200 }
            functions { function: 'cost' version: 1 stale_count: 5 worker_count: 1 failed_count: 3 }
            undefined_input_count: 4 blocking_subscription: 'billing'
            """);
    assertThat(Problems.findProblems(summary))
        .satisfiesExactly(
            problem -> assertThat(problem).contains("FAILED facts of function cost: 3"),
            problem ->
                assertThat(problem).contains("No worker has version 2 of function quote", "1,200"),
            problem -> assertThat(problem).contains("undefined input fact: 4"),
            problem -> assertThat(problem).contains("billing has filled the outbox"));
  }

  @Test
  void namesRecoveryAndMissingLeaders() throws IOException {
    String replica = "{ is_recovering: true recovery_detail: 'waits for node 1' }";
    ClusterSummary summary =
        new ClusterSummary(
            List.of(
                parseReport(
                    0,
                    "topology { shards {} } root %s shards { replica %s }"
                        .formatted(replica, replica)),
                new NodeReport(
                    NodeInfo.newBuilder().setId(1).build(), null, "connection refused")));
    assertThat(Problems.findProblems(summary))
        .satisfiesExactly(
            problem ->
                assertThat(problem)
                    .isEqualTo("Node 0 is recovering in the root group, shard 0: waits for node 1"),
            problem -> assertThat(problem).isEqualTo("Node 1 does not answer: connection refused"),
            problem -> assertThat(problem).startsWith("The root group has no leader"),
            problem -> assertThat(problem).startsWith("Shards [0] have no leader"));
  }

  private static ClusterSummary summarizeLeader(int term, String leader) throws IOException {
    String shard = "shards { replica { term: %s } leader { %s } }".formatted(term, leader);
    return new ClusterSummary(List.of(parseReport(0, ROOT_LEADER + shard)));
  }

  private static NodeReport parseReport(int nodeId, String status) throws IOException {
    return new NodeReport(
        NodeInfo.newBuilder().setId(nodeId).build(),
        TextFormat.parse(status, NodeStatus.class),
        null);
  }
}
