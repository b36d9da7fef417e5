package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.api.Session;
import dev.factd.core.notice.ConsumerSession;
import dev.factd.core.shard.ShardReplica;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes the messages of one consumer's stream to this node's shard leaders. */
final class ConsumeStream implements Session<ConsumeRequest> {
  private final LocalShards shards;
  private final Sink<ConsumeResponse> sink;
  private final Consumer<String> prefixCheck;
  private @Nullable ConsumerSession session;
  private boolean isClosed;

  ConsumeStream(LocalShards shards, Sink<ConsumeResponse> sink, Consumer<String> prefixCheck) {
    this.prefixCheck = prefixCheck;
    this.shards = shards;
    this.sink = sink;
  }

  @Override
  public void receiveRequest(ConsumeRequest request) {
    if (isClosed) {
      return;
    }
    try {
      Requests.require(
          request.hasHello() == (session == null), "hello must be in the first message only");
      ConsumerSession consumer = session != null ? session : openSession(request.getHello());
      for (Acknowledgement acknowledgement : request.getAcknowledgementsList()) {
        ShardReplica replica = shards.getReplica(acknowledgement.getShard());
        if (replica != null) {
          replica.runAsLeader(
              leader -> leader.getDelivery().acknowledge(consumer, acknowledgement.getVersion()));
        }
      }
    } catch (RequestException e) {
      close();
      sink.fail(e);
    }
  }

  private ConsumerSession openSession(ConsumerHello hello) {
    Requests.checkKey("subscription", hello.getSubscription());
    ConsumerSession consumer = new ConsumerSession(hello, sink, prefixCheck);
    session = consumer;
    shards.getConsumers().addSession(consumer);
    notifyLeaders(consumer);
    return consumer;
  }

  @Override
  public void close() {
    if (session != null && !isClosed) {
      shards.getConsumers().removeSession(session);
      notifyLeaders(session);
    }
    isClosed = true;
  }

  private void notifyLeaders(ConsumerSession consumer) {
    shards.runOnLeaders(
        leader -> leader.getDelivery().onConsumersChange(consumer.getSubscription()));
  }
}
