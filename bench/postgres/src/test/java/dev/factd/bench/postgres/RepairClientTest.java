package dev.factd.bench.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.workload.WorkloadParser;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import picocli.CommandLine;

@EnabledIfEnvironmentVariable(named = "POSTGRES_BIN", matches = ".+")
class RepairClientTest {
  private static final int CLAIM_COUNT = 10;
  private static final int LEASE_MILLIS = 600_000;

  private final StaticGraph graph =
      new StaticGraph(WorkloadParser.parseFile(Path.of("../../workloads/compare-smoke.json")));

  @Test
  void acceptsOnlyCommitsWithCurrentLeaseAndEvidence() throws Exception {
    PostgresOptions options = CommandLine.populateCommand(new PostgresOptions());
    try (PostgresCluster cluster =
        new PostgresCluster(options, Path.of(System.getProperty("java.io.tmpdir")))) {
      cluster.startPrimary();
      new GraphLoader(graph).loadGraph(cluster);
      try (Session session = cluster.openSession()) {
        EvidenceWriter writer = new EvidenceWriter(graph, new EvidenceHistory(graph.model));
        RepairClient client = new RepairClient(session, graph);
        writer.changeRecords(session, 0);
        List<Repair> expired = computeRepairs(client, 0);
        assertThat(client.commitRepairs(expired)).as("expired lease").isZero();
        List<Repair> superseded = computeRepairs(client, LEASE_MILLIS);
        assertThat(client.commitRepairs(expired)).as("fenced token").isZero();
        writer.changeRecords(session, 0);
        assertThat(client.commitRepairs(superseded)).as("superseded by a small write").isZero();
        superseded = computeRepairs(client, LEASE_MILLIS);
        writer.changeRecords(session, 0, 1, 2, 3);
        assertThat(client.commitRepairs(superseded)).as("superseded by a large write").isZero();
        List<Repair> current = computeRepairs(client, LEASE_MILLIS);
        assertThat(client.commitRepairs(current)).as("current lease").isEqualTo(CLAIM_COUNT);
        assertThat(client.commitRepairs(current)).as("duplicate commit").isZero();
      }
    }
  }

  private List<Repair> computeRepairs(RepairClient client, int leaseMillis) throws SQLException {
    var range = new RepairClient.Range(0, graph.model.getFactCount(), 1, 0);
    List<Repair> repairs = client.claimRepairs(range, CLAIM_COUNT, leaseMillis);
    client.readInputs(repairs);
    assertThat(repairs).hasSize(CLAIM_COUNT).allMatch(Repair::hasAllInputs);
    repairs.forEach(repair -> repair.computeValue(graph));
    return repairs;
  }
}
