package dev.factd.bench.postgres;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/** Changes evidence records, and records each write in the history. Thread-safe. */
final class EvidenceWriter {
  /** Commits of dependents from {@code nextTransactionId} on reflect the write. */
  record Acknowledgement(long sendNanos, long endNanos, long nextTransactionId) {}

  private record Row(int evidence, long version, long nextTransactionId) {}

  private final StaticGraph graph;
  private final EvidenceHistory history;
  private final AtomicLong lastGeneration = new AtomicLong();

  EvidenceWriter(StaticGraph graph, EvidenceHistory history) {
    this.graph = graph;
    this.history = history;
  }

  /** Gives the records new values and marks their dependents, in one transaction. */
  Acknowledgement changeRecords(Session session, int... records) throws SQLException {
    long generation = lastGeneration.incrementAndGet();
    IntToLongFunction digests = evidence -> graph.model.computeEvidenceDigest(evidence, generation);
    byte[][] values =
        Arrays.stream(records)
            .mapToObj(id -> graph.encodeValue(id, digests.applyAsLong(id)))
            .toArray(byte[][]::new);
    long sendNanos = System.nanoTime();
    List<Row> rows =
        session.queryRows(
            "SELECT * FROM write_evidence(?, ?)",
            row -> new Row(row.getInt(1), row.getLong(2), row.getLong(3)),
            records,
            values);
    long endNanos = System.nanoTime();
    for (Row row : rows) {
      history.recordWrite(
          row.evidence(),
          new EvidenceHistory.Write(
              row.version(), digests.applyAsLong(row.evidence()), sendNanos, endNanos));
    }
    return new Acknowledgement(sendNanos, endNanos, rows.getFirst().nextTransactionId());
  }
}
