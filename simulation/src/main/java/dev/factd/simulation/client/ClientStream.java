package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.ErrorCode;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.runtime.Scheduler;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** An ordered, delayed stream to one node. When it ends, the messages in flight are lost. */
public final class ClientStream<Q, R> {
  /** An SDK abandons a silent stream after this time, and opens one through another node. */
  private static final long SILENCE_TIMEOUT_NANOS = 2 * SECOND;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Direction toNode = new Direction();
  private final Direction toClient = new Direction();
  private Consumer<Q> requestHandler = request -> {};
  private Runnable closeHandler = () -> {};
  private boolean isClosed;
  private boolean isBlackholed;
  private boolean hasCapacity = true;

  public ClientStream(
      SimulatedCluster cluster,
      int nodeId,
      BiFunction<NodeApi, Session.Sink<R>, Session<Q>> opener,
      Consumer<R> onResponse) {
    this.cluster = cluster;
    this.node = cluster.getNode(nodeId);
    Session.Sink<R> sink =
        new Session.Sink<>() {
          @Override
          public void sendResponse(R response) {
            toClient.sendMessage(() -> runIfOpen(() -> onResponse.accept(response)));
          }

          @Override
          public boolean hasCapacity() {
            return hasCapacity;
          }

          @Override
          public void fail(RequestException error) {
            toClient.sendMessage(
                () -> {
                  if (!isEffectOfRecovery(error)) {
                    ClientTransport.checkRetryable(error);
                  }
                  close();
                });
          }
        };
    sendToNode(
        () -> {
          Session<Q> session = opener.apply(node.getRecordingApi(), sink);
          requestHandler = session::receiveRequest;
          closeHandler = session::close;
        });
  }

  public boolean isOpen() {
    return !isClosed && node.getProcess().isRunning();
  }

  public void sendRequest(Q request) {
    sendToNode(() -> runIfOpen(() -> requestHandler.accept(request)));
  }

  public void close() {
    if (!isClosed) {
      isClosed = true;
      sendToNode(() -> closeHandler.run());
    }
  }

  /** While {@code hasCapacity} is false, the node sees a client that has not read its responses. */
  public void setHasRoom(boolean hasCapacity) {
    this.hasCapacity = hasCapacity;
  }

  /** Silently drops all messages. The node sees no close until the returned action runs. */
  public Runnable blackhole() {
    isBlackholed = true;
    cluster.getScheduler().schedule(SILENCE_TIMEOUT_NANOS, this::close);
    return () -> node.getConnectionLoop().execute(closeHandler);
  }

  private boolean isEffectOfRecovery(RequestException error) {
    return error.getDetail().getCode() == ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED
        && cluster.getConsensus().mayHaveLostEntries();
  }

  private void runIfOpen(Runnable action) {
    if (!isClosed) {
      action.run();
    }
  }

  private void sendToNode(Runnable action) {
    toNode.sendMessage(() -> node.getConnectionLoop().execute(action));
  }

  /** Keeps the messages of one direction in order. */
  private final class Direction {
    private long lastDeliveryNanos;

    void sendMessage(Runnable delivery) {
      Scheduler scheduler = cluster.getScheduler();
      long nowNanos = scheduler.getTimeNanos();
      lastDeliveryNanos =
          Math.max(lastDeliveryNanos, nowNanos + cluster.getNetwork().drawDelayNanos());
      scheduler.schedule(
          lastDeliveryNanos - nowNanos,
          () -> {
            if (!isBlackholed) {
              delivery.run();
            }
          });
    }
  }
}
