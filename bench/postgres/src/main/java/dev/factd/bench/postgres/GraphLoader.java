package dev.factd.bench.postgres;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Loads the graph with COPY, with every fact VALID and every row at version 1. */
final class GraphLoader {
  private final StaticGraph graph;

  GraphLoader(StaticGraph graph) {
    this.graph = graph;
  }

  void loadGraph(PostgresCluster cluster) throws SQLException, InterruptedException {
    IntToLongFunction evidenceDigests = evidence -> graph.model.computeEvidenceDigest(evidence, 0);
    long[] digests = graph.computeAllDigests(evidenceDigests);
    long[] edges = listEdges();
    Tasks tasks = new Tasks();
    startCopy(
        tasks,
        cluster,
        "evidence",
        graph.model.getRecordCount(),
        id -> "1\t" + id + "\t" + formatValue(id, evidenceDigests.applyAsLong(id)));
    startCopy(tasks, cluster, "fact", digests.length, id -> formatFact(id, digests[id]));
    startCopy(
        tasks,
        cluster,
        "dependency",
        edges.length,
        index -> (edges[index] >> Integer.SIZE) + "\t" + (int) edges[index]);
    startCopy(tasks, cluster, "subscriber", graph.workload.subscriberCount(), id -> id + "\t0");
    tasks.joinAll();
    cluster.executeSql("VACUUM (FREEZE, ANALYZE)");
  }

  private static void startCopy(
      Tasks tasks, PostgresCluster cluster, String table, int rowCount, IntFunction<String> rows) {
    tasks.startTask(
        "copy-" + table,
        () -> {
          try (Session session = cluster.openSession()) {
            session.copyRows(table, rowCount, rows);
          }
        });
  }

  /** Returns the distinct edges in index order, with the input reference in the high 32 bits. */
  private long[] listEdges() {
    return IntStream.range(0, graph.model.getFactCount())
        .parallel()
        .mapToObj(
            fact ->
                Arrays.stream(graph.getInputs(fact))
                    .distinct()
                    .mapToLong(reference -> ((long) reference << Integer.SIZE) | fact))
        .flatMapToLong(edges -> edges)
        .sorted()
        .toArray();
  }

  private String formatFact(int fact, long digest) {
    int[] inputs = graph.getInputs(fact);
    String references = Arrays.toString(inputs).replace('[', '{').replace(']', '}');
    String versions = "{" + String.join(",", Collections.nCopies(inputs.length, "1")) + "}";
    return "1\t" + fact + "\t" + formatValue(~fact, digest) + "\t" + references + "\t" + versions;
  }

  private String formatValue(int reference, long digest) {
    return "\\\\x" + HexFormat.of().formatHex(graph.encodeValue(reference, digest));
  }
}
