package dev.factd.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.factd.client.NodeReport;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressProblemsTest {
  private static ClusterSummary createSummary(String leaderFields) throws IOException {
    return createSummary("", leaderFields);
  }

  private static ClusterSummary createSummary(String nodeFields, String leaderFields)
      throws IOException {
    NodeStatus status =
        TextFormat.parse(
            nodeFields
                + " is_ready: true topology { shards {} } root { is_leader: true } shards { replica { is_leader: true } leader { "
                + leaderFields
                + " } }",
            NodeStatus.class);
    return new ClusterSummary(List.of(new NodeReport(NodeInfo.getDefaultInstance(), status, null)));
  }

  @ParameterizedTest
  @CsvSource({
    "lease_count: 4, 1, workers hold leases",
    "'', 0, no worker with the function's version",
    "'', 1, no worker has a free slot",
    "undefined_input_count: 9, 1, has no definition",
    "blocking_subscription: \"audit\", 1, filled the outbox"
  })
  void namesTheCauseOfStaleFactsWithoutCommits(String fields, int workerCount, String cause)
      throws IOException {
    ClusterSummary summary =
        createSummary(
            fields
                + " stale_count: 9 last_commit_age_ms: 12000 functions { stale_count: 9 oldest_stale_ms: 12000 worker_count: "
                + workerCount
                + " }");
    assertThat(Problems.findProblems(summary))
        .anySatisfy(
            problem ->
                assertThat(problem).contains("9 stale facts and no commit for 12.0 s", cause));
    assertThat(summary.estimateRemainingMillis()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "subscriptions { unacknowledged_ms: 12000 }, it has no consumer",
    "subscriptions { unacknowledged_ms: 12000 consumer_count: 1 }, slow or blocked",
    "subscriptions { stalled_consumer_count: 1 consumer_count: 2 }, its shards have moved",
    "functions { stale_count: 1 oldest_stale_ms: 70000 worker_count: 1 }, stale for 70.0 s"
  })
  void reportsOneProblem(String fields, String expected) throws IOException {
    assertThat(Problems.findProblems(createSummary(fields)))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @Test
  void stallUnderAGuardDoesNotBlameTheWorkers() throws IOException {
    ClusterSummary summary =
        createSummary(
            "guards { prefix: 'cost/' }",
            "stale_count: 9 last_commit_age_ms: 12000 functions { stale_count: 9 oldest_stale_ms: 12000 worker_count: 1 }");
    assertThat(Problems.findProblems(summary))
        .anyMatch(problem -> problem.contains("a guard keeps repairs"))
        .noneMatch(problem -> problem.contains("free slot"));
  }

  @Test
  void countsTheFactsThatAreTooSlowAndNamesOne() throws IOException {
    assertThat(Problems.findProblems(createSummary("too_slow_count: 3 too_slow_key: 'risk/7'")))
        .singleElement()
        .asString()
        .contains("change faster than they are repaired", ": 3, such as risk/7.");
  }

  @Test
  void stormAfterAnIdlePeriodIsNoProblem() throws IOException {
    assertThat(
            Problems.findProblems(
                createSummary(
                    "last_commit_age_ms: 900000 functions { stale_count: 9 oldest_stale_ms: 5 worker_count: 1 }")))
        .isEmpty();
  }

  @Test
  void estimateLeavesOutFailedFacts() throws IOException {
    assertThat(
            createSummary("commits_per_s: 100 functions { stale_count: 500 failed_count: 200 }")
                .estimateRemainingMillis())
        .contains(3000L);
  }
}
