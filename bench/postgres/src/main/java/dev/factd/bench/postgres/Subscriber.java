package dev.factd.bench.postgres;

import dev.factd.bench.graph.Dependents;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * A durable subscriber that polls the outbox. One thread runs it; any thread may read its notices.
 */
final class Subscriber {
  /** The notices of one commit transaction. */
  record Batch(long transactionId, long receiveNanos, List<Integer> facts, List<Long> versions) {}

  private static final int POLL_INTERVAL_MILLIS = 10;

  /** Transactions below the snapshot's xmin have ended, so the cursor skips none. */
  private static final String POLL_SQL =
      """
      SELECT transaction_id::text::bigint, fact_ids, versions FROM outbox
      WHERE transaction_id >= (SELECT next_transaction_id FROM subscriber WHERE id = ?)
        AND transaction_id < pg_snapshot_xmin(pg_current_snapshot())
      ORDER BY outbox.transaction_id
      """;

  private static final String ACKNOWLEDGE_SQL =
      "UPDATE subscriber SET next_transaction_id = ?::text::xid8 WHERE id = ? RETURNING id";

  private record Receipt(long transactionId, long receiveNanos, IntList facts) {}

  private final int id;
  private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();

  Subscriber(int id) {
    this.id = id;
  }

  /** Returns only by an exception. */
  void consumeNotices(PostgresCluster cluster, Consumer<Batch> listener)
      throws SQLException, InterruptedException {
    try (Session session = cluster.openSession()) {
      while (true) {
        List<Batch> batches = session.queryRows(POLL_SQL, Subscriber::mapBatch, id);
        for (Batch batch : batches) {
          receipts.add(
              new Receipt(
                  batch.transactionId(), batch.receiveNanos(), new IntArrayList(batch.facts())));
          listener.accept(batch);
        }
        if (!batches.isEmpty()) {
          session.queryRows(
              ACKNOWLEDGE_SQL, row -> row.getInt(1), batches.getLast().transactionId() + 1, id);
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  long countNotices() {
    return receipts.stream().mapToLong(receipt -> receipt.facts().size()).sum();
  }

  /** Returns the time from which it held, for every dependent, a notice that reflects the write. */
  long findRecoveryNanos(Dependents dependents, EvidenceWriter.Acknowledgement write) {
    BitSet recoveredFacts = new BitSet();
    long recoveryNanos = write.endNanos();
    for (Receipt receipt : receipts) {
      if (receipt.transactionId() >= write.nextTransactionId()) {
        for (int fact : receipt.facts().toIntArray()) {
          if (dependents.contains(fact) && !recoveredFacts.get(fact)) {
            recoveredFacts.set(fact);
            recoveryNanos = receipt.receiveNanos();
          }
        }
      }
    }
    if (recoveredFacts.cardinality() != dependents.getCount()) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "Subscriber %d has notices for %d of %d dependents",
              id,
              recoveredFacts.cardinality(),
              dependents.getCount()));
    }
    return recoveryNanos;
  }

  private static Batch mapBatch(ResultSet row) throws SQLException {
    return new Batch(
        row.getLong(1),
        System.nanoTime(),
        Arrays.asList((Integer[]) row.getArray(2).getArray()),
        Arrays.asList((Long[]) row.getArray(3).getArray()));
  }
}
