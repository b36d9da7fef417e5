package dev.factd.bench.participant;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.bench.client.Clients;
import dev.factd.bench.control.Message;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.bench.sample.SampleWriter;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A subscriber process. Notices are recorded on the SDK's handler thread. */
final class SubscriberHandler implements RoleHandler {
  /** How long the kill of stop_subscriber waits for a batch to leave unacknowledged. */
  private static final long WITHHOLD_TIMEOUT_MILLIS = 500;

  /** Gives the SDK of a slow subscriber a backlog in each storm. */
  private static final Duration SLOW_BATCH_DELAY = Duration.ofMillis(2);

  private final RoleContext context;
  private final HistoryWriter history;
  private final SampleWriter<NoticeSample> samples;
  private final boolean isSlow;
  private final FactdClient client;
  private final NoticeConsumer consumer;
  private final CountDownLatch batchWithheld = new CountDownLatch(1);
  private volatile Message.Settings settings;
  private volatile boolean isWithholding;

  SubscriberHandler(RoleContext context) throws IOException {
    this.context = context;
    settings = context.configuration().settings();
    history = context.createHistoryWriter("subscriber");
    samples = new SampleWriter<>(context.directory(), NoticeSample.FORMAT);
    Workload workload = context.configuration().workload();
    isSlow = workload.isVerification() && context.getIndex() == workload.subscriberCount() - 1;
    client = FactdClient.connect(context.clientOptions());
    consumer = client.consume(Clients.getSubscriptionName(context.getIndex()), this::recordBatch);
    RoleContext.exitOnFailure(consumer.getTermination());
  }

  @Override
  public long handleRequest(Message.Request request) throws InterruptedException {
    if (request instanceof Message.WithholdAcknowledgement) {
      isWithholding = true;
      var _ = batchWithheld.await(WITHHOLD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      settings = (Message.Settings) request;
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    consumer.close();
    client.close();
    history.close();
    samples.close();
  }

  private void recordBatch(NoticeBatch batch) {
    long receiveNanos = System.nanoTime();
    long coordinatorNanos = context.knowledge().toCoordinatorNanos(receiveNanos);
    boolean isMeasuring = settings.isMeasuring();
    int subscriber = context.getIndex();
    int[] facts = new int[batch.getNoticesCount()];
    long[] versions = new long[facts.length];
    List<Event> events = new ArrayList<>(facts.length);
    for (int index = 0; index < facts.length; index++) {
      Notice notice = batch.getNotices(index);
      if (notice.getKey().startsWith(Workload.TRANSIENT_KEY_PREFIX)) {
        // Version 0 in KnownNotices has no effect.
        continue;
      }
      int fact = context.graph().parseId(notice.getKey());
      long version = notice.getVersion();
      facts[index] = fact;
      versions[index] = version;
      events.add(Clients.toHistoryNotice(notice, context.graph(), fact, subscriber, receiveNanos));
      if (isMeasuring && !notice.getIsWithdrawn()) {
        samples.append(
            new NoticeSample(
                fact, subscriber, (int) version, notice.getRevision(), coordinatorNanos));
      }
    }
    history.appendAll(events);
    // Returning acknowledges the batch, so it must survive SIGKILL first.
    history.flush();
    if (isMeasuring) {
      samples.flush();
    }
    if (subscriber == 0 && isMeasuring && settings.isForwardingNotices()) {
      context.connection().offerHint(new Message.KnownNotices(facts, versions));
    }
    if (isWithholding) {
      batchWithheld.countDown();
      // Blocks until the coordinator kills this process.
      Uninterruptibles.awaitUninterruptibly(new CountDownLatch(1));
    }
    if (isSlow && isMeasuring) {
      Uninterruptibles.sleepUninterruptibly(SLOW_BATCH_DELAY);
    }
  }
}
