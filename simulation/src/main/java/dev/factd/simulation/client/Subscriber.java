package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The consumers of one existing subscription, and the notices that they have processed. */
public final class Subscriber {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SubscribeRequest subscription;
  private final long firstRevision;
  private final Consumer<Notice> onNotice;
  private final Set<Notice> processedNotices = new HashSet<>();
  private final List<Connection> connections = new ArrayList<>();
  private final Map<String, Long> lastVersions = new HashMap<>();
  private double crashProbability;
  private boolean isAbsent;

  /** Every matching commit at {@code firstRevision} or later is due to this subscriber. */
  public Subscriber(
      SimulatedCluster cluster,
      SubscribeRequest subscription,
      long firstRevision,
      int consumerCount,
      Consumer<Notice> onNotice) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.subscription = subscription;
    this.firstRevision = firstRevision;
    this.onNotice = onNotice;
    for (int consumer = 0; consumer < consumerCount; consumer++) {
      long consumerId = scheduler.getRandom().nextLong();
      for (int nodeId = 0; nodeId < cluster.getNodes().size(); nodeId++) {
        connections.add(new Connection(consumerId, nodeId));
      }
    }
    scheduler.repeatWhile(() -> true, 100 * MILLISECOND, this::reconnectStreams);
  }

  String getSubscriptionName() {
    return subscription.getName();
  }

  /** Sets the probability that a stream breaks before a batch is processed or acknowledged. */
  public void setCrashProbability(double probability) {
    crashProbability = probability;
  }

  /** Applies {@link ClientStream#setHasRoom} to the open streams. */
  public void setHasRoom(boolean hasCapacity) {
    connections.forEach(connection -> connection.stream.setHasRoom(hasCapacity));
  }

  public void setAbsent(boolean isAbsent) {
    this.isAbsent = isAbsent;
    if (isAbsent) {
      connections.forEach(connection -> connection.stream.close());
    }
  }

  /** Returns the notices that any subscription received and this one still lacks. */
  public List<Notice> getMissingNotices() {
    return cluster.getHistory().getAllNotices().stream()
        .filter(notice -> notice.getKey().startsWith(subscription.getPrefix()))
        .filter(notice -> notice.getRevision() >= firstRevision)
        .filter(notice -> !cluster.getHistory().precedesRecovery(notice))
        .filter(notice -> !processedNotices.contains(notice))
        .toList();
  }

  private void reconnectStreams() {
    if (isAbsent) {
      return;
    }
    for (int nodeId =
            connections.stream().mapToInt(connection -> connection.nodeId).max().orElseThrow() + 1;
        nodeId < cluster.getNodes().size();
        nodeId++) {
      connections.add(new Connection(connections.getFirst().consumerId, nodeId));
    }
    connections.replaceAll(
        connection ->
            connection.stream.isOpen()
                ? connection
                : new Connection(connection.consumerId, connection.nodeId));
  }

  private final class Connection {
    final long consumerId;
    final int nodeId;
    final ClientStream<ConsumeRequest, ConsumeResponse> stream;

    Connection(long consumerId, int nodeId) {
      this.consumerId = consumerId;
      this.nodeId = nodeId;
      stream =
          new ClientStream<>(cluster, nodeId, NodeApi::openConsumeSession, this::handleResponse);
      ConsumerHello.Builder hello =
          ConsumerHello.newBuilder()
              .setSubscription(subscription.getName())
              .setConsumerId(consumerId);
      stream.sendRequest(ConsumeRequest.newBuilder().setHello(hello).build());
    }

    private void handleResponse(ConsumeResponse response) {
      for (NoticeBatch batch : response.getBatchesList()) {
        if (scheduler.drawBoolean(crashProbability)) {
          stream.close();
          return;
        }
        batch.getNoticesList().forEach(this::processNotice);
        Acknowledgement.Builder acknowledgement =
            Acknowledgement.newBuilder()
                .setShard(batch.getShard())
                .setVersion(batch.getLastVersion());
        stream.sendRequest(
            ConsumeRequest.newBuilder().addAcknowledgements(acknowledgement).build());
      }
    }

    private void processNotice(Notice notice) {
      Invariant.P4_NOTICE_IS_DELIVERED.check(
          notice.getKey().startsWith(subscription.getPrefix()),
          () -> subscription + " received " + notice);
      Invariant.P4_NOTICE_IS_DELIVERED.check(
          notice.hasValue()
              == (subscription.getIncludeValues()
                  && !notice.getIsDeleted()
                  && !notice.getIsWithdrawn()),
          () -> subscription + " received " + notice);
      if (processedNotices.add(notice.toBuilder().clearValue().clearInputs().build())) {
        Long previous = lastVersions.put(notice.getKey(), notice.getVersion());
        Invariant.P4_NOTICE_IS_DELIVERED.check(
            previous == null || previous < notice.getVersion(),
            () -> subscription + " first received " + notice + " after version " + previous);
        onNotice.accept(notice);
      }
    }
  }
}
