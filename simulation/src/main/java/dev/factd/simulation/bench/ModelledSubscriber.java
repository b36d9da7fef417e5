package dev.factd.simulation.bench;

import dev.factd.bench.client.Clients;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.SubscribeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A durable subscription whose one consumer acknowledges each response at once. */
final class ModelledSubscriber {
  private final VirtualRun run;
  private final int subscriberIndex;
  private final List<ModelledCluster.Stream<ConsumeRequest, ConsumeResponse>> streams =
      new ArrayList<>();
  private final long[] noticedVersions;

  /** Runs the cluster until the subscription exists. */
  ModelledSubscriber(VirtualRun run, int subscriberIndex) {
    this.run = run;
    this.subscriberIndex = subscriberIndex;
    noticedVersions = new long[run.getGraph().getFactCount()];
    String name = Clients.getSubscriptionName(subscriberIndex);
    SubscribeRequest request = SubscribeRequest.newBuilder().setName(name).build();
    run.cluster.sendCall(
        0,
        api -> api.subscribe(request),
        _ ->
            IntStream.range(0, run.cluster.getNodeCount())
                .forEach(nodeId -> openStream(nodeId, name)));
    run.cluster.waitUntil("the creation of subscription " + name, () -> !streams.isEmpty());
  }

  long getNoticedVersion(int fact) {
    return noticedVersions[fact];
  }

  private void openStream(int nodeId, String name) {
    streams.add(
        run.cluster
        .new Stream<>(
            nodeId,
            NodeApi::openConsumeSession,
            response -> handleResponse(nodeId, response),
            _ -> run.counters.noticeMessages.add(1)));
    ConsumerHello.Builder hello =
        ConsumerHello.newBuilder().setSubscription(name).setConsumerId(subscriberIndex + 1);
    streams.getLast().sendRequest(ConsumeRequest.newBuilder().setHello(hello).build());
  }

  private void handleResponse(int nodeId, ConsumeResponse response) {
    ConsumeRequest.Builder request = ConsumeRequest.newBuilder();
    for (NoticeBatch batch : response.getBatchesList()) {
      batch.getNoticesList().forEach(this::recordNotice);
      request.addAcknowledgements(
          Acknowledgement.newBuilder()
              .setShard(batch.getShard())
              .setVersion(batch.getLastVersion()));
    }
    streams.get(nodeId).sendRequest(request.build());
  }

  private void recordNotice(Notice notice) {
    int fact = run.getGraph().parseId(notice.getKey());
    noticedVersions[fact] = Math.max(noticedVersions[fact], notice.getVersion());
    run.recordCommit(fact, notice.getVersion());
    if (run.isMeasuring()) {
      run.notices.append(
          new NoticeSample(
              fact,
              subscriberIndex,
              (int) notice.getVersion(),
              notice.getRevision(),
              run.scheduler.getTimeNanos()));
    }
  }
}
