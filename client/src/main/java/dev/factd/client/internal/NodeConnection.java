package dev.factd.client.internal;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The connection to one node, which is reestablished until it is closed. I/O thread only. */
public final class NodeConnection {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Above 1, because a pause of this process also expires a poll. */
  private static final int MAX_POLL_TIMEOUT_COUNT = 3;

  private static final int MAX_TIMEOUT_FACTOR = 8;

  private final Cluster cluster;
  private final ChannelFactory channelFactory;
  private final String address;
  private final NodeHealth health;
  private ManagedChannel channel;
  private boolean isConnected;
  private boolean isClosed;
  private boolean isPolling;
  private int pollTimeoutCount;
  private long connectionCount;
  private int timeoutFactor = 1;

  NodeConnection(Cluster cluster, ChannelFactory channelFactory, String address) {
    this.cluster = cluster;
    this.channelFactory = channelFactory;
    this.address = address;
    this.health = new NodeHealth(cluster, this);
    this.channel = channelFactory.createChannel(address);
  }

  public String getAddress() {
    return address;
  }

  public boolean isConnected() {
    return isConnected;
  }

  /** Returns whether the node is connected and completes barriers promptly. */
  public boolean isHealthy() {
    return isConnected && health.isResponsive();
  }

  public NodeHealth getHealth() {
    return health;
  }

  <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method) {
    return channel.newCall(method, CallOptions.DEFAULT);
  }

  /** Makes one attempt of a unary call. The callback's response is null if the call failed. */
  public <Q, R> void callOnce(
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<@Nullable R, Status> callback) {
    ClientCalls.asyncUnaryCall(
        channel.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)),
        request,
        new StreamObserver<R>() {
          @Override
          public void onNext(R response) {
            callback.accept(response, Status.OK);
          }

          @Override
          public void onError(Throwable error) {
            callback.accept(null, Status.fromThrowable(error));
          }

          @Override
          public void onCompleted() {}
        });
  }

  /**
   * Returns the timeout of a poll or probe. It doubles with each reconnection that timeouts caused,
   * until a poll is fast again. Otherwise the clients of a slow node would keep it overloaded, and
   * end their streams before any work completes.
   */
  long scaleTimeout(long baseNanos) {
    return isConnected ? baseNanos * timeoutFactor : baseNanos;
  }

  void connect() {
    pollTopology();
    watchState(channel);
  }

  /** Reads the node's topology. Repeated timeouts reveal a half-open connection. */
  void pollTopology() {
    if (isPolling) {
      return;
    }
    isPolling = true;
    long sentNanos = System.nanoTime();
    callOnce(
        FactdGrpc.getGetTopologyMethod(),
        GetTopologyRequest.getDefaultInstance(),
        scaleTimeout(POLL_TIMEOUT_NANOS),
        (topology, status) -> {
          isPolling = false;
          pollTimeoutCount =
              status.getCode() == Status.Code.DEADLINE_EXCEEDED ? pollTimeoutCount + 1 : 0;
          if (isClosed) {
            return;
          }
          if (topology != null) {
            if (System.nanoTime() - sentNanos < POLL_TIMEOUT_NANOS / 4) {
              timeoutFactor = 1;
            }
            cluster.acceptTopology(topology);
            return;
          }
          cluster.recordError(Failures.createException(address, status));
          if (pollTimeoutCount >= MAX_POLL_TIMEOUT_COUNT) {
            timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
            channel.shutdownNow();
          } else if (pollTimeoutCount > 0) {
            pollTopology();
          }
        });
  }

  void close() {
    isClosed = true;
    isConnected = false;
    channel.shutdownNow();
  }

  private void watchState(ManagedChannel watchedChannel) {
    if (isClosed) {
      return;
    }
    ConnectivityState state = watchedChannel.getState(!isConnected);
    boolean wasConnected = isConnected;
    isConnected = state == ConnectivityState.READY;
    if (state == ConnectivityState.TRANSIENT_FAILURE
        || state == ConnectivityState.SHUTDOWN
        || (wasConnected && !isConnected)) {
      cluster.schedule(this::replaceChannel, RECONNECT_DELAY_NANOS);
    } else {
      watchedChannel.notifyWhenStateChanged(state, () -> watchState(watchedChannel));
    }
    if (isConnected && !wasConnected && connectionCount++ > 0) {
      health.recordReconnection();
    }
    if (isConnected != wasConnected) {
      cluster.notifyChange();
    }
  }

  /** A new channel avoids gRPC's reconnection backoff, which grows from 1 s to 120 s. */
  private void replaceChannel() {
    if (!isClosed) {
      channel.shutdownNow();
      channel = channelFactory.createChannel(address);
      pollTimeoutCount = 0;
      connect();
    }
  }
}
