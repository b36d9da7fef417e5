package dev.factd.bench.postgres;

import dev.factd.bench.graph.Dependents;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the phases of one run share. Methods run on the main thread. */
final class Baseline {
  /** The highest id is repaired last, so the descending scan skips few dead rows. */
  private static final String CONVERGED_SQL =
      """
      SELECT (SELECT max(fact_id) FROM repair_queue) IS NULL
         AND NOT EXISTS (SELECT FROM outbox
                         WHERE transaction_id >= (SELECT min(next_transaction_id) FROM subscriber))
      """;

  final PostgresCluster cluster;
  final StaticGraph graph;
  final EvidenceHistory history;
  final EvidenceWriter writer;
  final AnswerChecker checker;
  final List<Subscriber> subscribers;

  Baseline(PostgresCluster cluster, StaticGraph graph) {
    this.cluster = cluster;
    this.graph = graph;
    history = new EvidenceHistory(graph.model);
    writer = new EvidenceWriter(graph, history);
    checker = new AnswerChecker(graph, history);
    subscribers =
        IntStream.range(0, graph.workload.subscriberCount()).mapToObj(Subscriber::new).toList();
  }

  /** Starts the workers and the subscribers. {@code listener} gets the first one's notices. */
  Tasks startRepairs(boolean sleeps, Consumer<Subscriber.Batch> listener) {
    Tasks tasks = new Tasks();
    for (int partition = 0; partition < graph.workload.workers().processCount(); partition++) {
      new WorkerGroup(cluster, graph, sleeps).startThreads(tasks, partition);
    }
    for (Subscriber subscriber : subscribers) {
      boolean isFirst = subscriber.equals(subscribers.getFirst());
      tasks.startTask(
          "subscriber", () -> subscriber.consumeNotices(cluster, isFirst ? listener : _ -> {}));
    }
    return tasks;
  }

  /** Returns when every fact is VALID and every notice is acknowledged. */
  void waitUntilConverged() throws SQLException, InterruptedException, TimeoutException {
    cluster.waitUntil(CONVERGED_SQL);
  }

  Dependents findDependents(int[] records) {
    return new Dependents(
        graph.model, new IntOpenHashSet(records)::contains, history::getLatestDigest);
  }

  /** Returns when the slowest subscriber held the notices that the write caused. */
  long findRecoveryNanos(Dependents dependents, EvidenceWriter.Acknowledgement write) {
    return subscribers.stream()
        .mapToLong(subscriber -> subscriber.findRecoveryNanos(dependents, write))
        .max()
        .orElseThrow();
  }

  /** Checks the value of every fact, and that each subscriber got one notice per commit. */
  void checkFinalState() throws SQLException {
    long[] digests = graph.computeAllDigests(history::getLatestDigest);
    long commitCount = 0;
    try (Session session = cluster.openSession()) {
      int batchSize = 10_000;
      for (int firstId = 0; firstId < digests.length; firstId += batchSize) {
        int[] facts =
            IntStream.range(firstId, Math.min(digests.length, firstId + batchSize)).toArray();
        Int2ObjectMap<Answer> answers = Answer.lookUpFacts(session, graph, facts);
        for (int fact : facts) {
          Answer answer = answers.get(fact);
          checker.checkQuiescentAnswer(answer, digests[fact]);
          commitCount += answer.version() - 1;
        }
      }
    }
    for (Subscriber subscriber : subscribers) {
      checker.checkNoticeCount(subscriber.countNotices(), commitCount);
    }
  }
}
