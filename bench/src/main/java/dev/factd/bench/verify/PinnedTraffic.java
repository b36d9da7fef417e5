package dev.factd.bench.verify;

import static com.google.common.base.Preconditions.checkState;

import dev.factd.bench.client.Clients;
import dev.factd.bench.client.PinnedClient;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.run.Run;
import dev.factd.bench.run.RunAction;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.SubscribeRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;

/**
 * Sends lookups, reads and writes to every node, whatever its state, and asks every node again
 * after each of its writes and notice batches. Each founding node has its own writer thread.
 */
final class PinnedTraffic {
  private static final String SUBSCRIPTION = "verify-reread";
  private static final String VALUE_SUBSCRIPTION = "verify-values";

  /** Not a subscriber of the workload, so the checker requires no notices of it. */
  private static final int SUBSCRIBER = 63;

  private static final long READ_INTERVAL_MILLIS = 10;
  private static final long WRITE_INTERVAL_MILLIS = 200;

  private final Run run;
  private final Graph graph;
  private final Family prices;
  private final Collection<PinnedClient> clients;
  private volatile boolean isStopped;

  private PinnedTraffic(Run run) {
    this.run = run;
    graph = run.getGraph();
    prices = graph.getFamily(VerifyWorkload.PRICE);
    clients = run.getProbes().getClients();
  }

  /** Sends the traffic while {@code action} runs. The cluster must be ready before and after. */
  static void sendDuring(Run run, RunAction action) throws Exception {
    PinnedTraffic traffic = new PinnedTraffic(run);
    try (FactdClient client = FactdClient.connect(Clients.createOptions(run.getEndpoints()))) {
      client.subscribe(SUBSCRIPTION, "");
      client.subscribe(
          SubscribeRequest.newBuilder()
              .setName(VALUE_SUBSCRIPTION)
              .setPrefix(VerifyWorkload.COST)
              .setIncludeValues(true)
              .build());
      try (NoticeConsumer consumer = client.consume(SUBSCRIPTION, traffic::rereadFacts);
          NoticeConsumer valueConsumer =
              client.consume(VALUE_SUBSCRIPTION, traffic::recordValues)) {
        traffic.runThreads(action);
        // Throws if the consumer has failed.
        consumer.getTermination().getNow(null);
        valueConsumer.getTermination().getNow(null);
      }
      client.unsubscribe(SUBSCRIPTION);
      client.unsubscribe(VALUE_SUBSCRIPTION);
    }
    traffic.publishHeldWrites();
  }

  private void runThreads(RunAction action) throws Exception {
    SplittableRandom seeds = new SplittableRandom(graph.deriveSeed("pinned traffic"));
    List<Future<?>> threads = new ArrayList<>();
    for (PinnedClient client : clients) {
      SplittableRandom random = seeds.split();
      threads.add(run.startThread("verify-writes", _ -> sendWrites(client, random)));
    }
    threads.add(run.startThread("verify-reads", _ -> sendReads(seeds)));
    ChangeTraffic changes = new ChangeTraffic(run, clients, () -> isStopped);
    threads.add(run.startThread("verify-changes", _ -> changes.sendUntilStopped()));
    action.runAction(run);
    isStopped = true;
    for (Future<?> thread : threads) {
      thread.get();
    }
  }

  private void sendReads(SplittableRandom random) throws InterruptedException {
    while (!isStopped) {

      for (PinnedClient client : clients) {
        client.startLookup(random.nextInt(graph.getFactCount()));
        if (random.nextInt(4) == 0) {
          client.startEvidenceRead(random.nextInt(graph.getRecordCount()));
        }
        if (random.nextInt(16) == 0) {
          client.startConsistentLookup(random.ints(8, 0, graph.getFactCount()).boxed().toList());
        }
      }
      Thread.sleep(READ_INTERVAL_MILLIS);
    }
  }

  private void sendWrites(PinnedClient client, SplittableRandom random)
      throws InterruptedException {
    int firstCost = graph.getFamily(VerifyWorkload.COST).firstId();
    int index = random.nextInt(prices.count());
    while (!isStopped) {
      // A failed write is followed by one to the same record, after which it may no longer apply.
      if (client.startWrite(prices.firstId() + index).join() == WriteOutcome.APPLIED) {
        for (PinnedClient reader : clients) {
          reader.startLookup(firstCost + index);
          reader.startEvidenceRead(prices.firstId() + index);
        }
        index = random.nextInt(prices.count());
      }
      Thread.sleep(WRITE_INTERVAL_MILLIS);
    }
  }

  private void recordValues(NoticeBatch batch) {
    for (Notice notice : batch.getNoticesList()) {
      checkState(
          notice.hasValue() || notice.getIsWithdrawn(), "A notice lacks its value: %s", notice);
      run.getHistory()
          .append(
              Clients.toHistoryNotice(
                  notice,
                  graph,
                  graph.parseId(notice.getKey()),
                  SUBSCRIBER - 1,
                  System.nanoTime()));
    }
  }

  /** Re-reads each deleted fact, and the newest commit, which a replica most likely lacks. */
  private void rereadFacts(NoticeBatch batch) {
    for (int index = 0; index < batch.getNoticesCount(); index++) {
      if (batch.getNotices(index).getIsDeleted() || index == batch.getNoticesCount() - 1) {
        rereadFact(batch.getNotices(index));
      }
    }
  }

  private void rereadFact(Notice notice) {
    if (notice.getKey().startsWith(Workload.TRANSIENT_KEY_PREFIX)) {
      return;
    }
    int fact = graph.parseId(notice.getKey());
    run.getHistory()
        .append(Clients.toHistoryNotice(notice, graph, fact, SUBSCRIBER, System.nanoTime()));
    clients.forEach(client -> client.startLookup(fact));
  }

  /** The run waits for convergence at its own writer's last revision, which must follow these. */
  private void publishHeldWrites() {
    List<Integer> records = prices.listIds();
    if (!run.getWriter().changeRecords(records, System.nanoTime()).join().isApplied()) {
      throw new IllegalStateException("A write failed although every node was ready");
    }
  }
}
