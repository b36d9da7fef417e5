package dev.factd.client.internal;

import static java.util.Objects.requireNonNull;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Topology;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one address, which is reestablished until it is closed. It counts as connected
 * once a node has identified itself on it. I/O thread only.
 */
final class Endpoint {
  private static final long MIN_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After this count without an answer to a poll, the connection may be congested. */
  private static final int LATE_POLL_TICK_COUNT = 5;

  private final Cluster cluster;
  private final ChannelFactory channelFactory;
  private final String address;

  /** Null between two connection attempts. */
  private @Nullable ManagedChannel channel;

  /** Earlier channels, which take no new call. */
  private final List<ManagedChannel> drainingChannels = new ArrayList<>();

  /** Completes when the current attempt has a channel, or has failed. */
  private CompletableFuture<?> channelCreation = CompletableFuture.completedFuture(null);

  private boolean isConnected;
  private boolean isClosed;
  private boolean isPolling;
  private boolean isRefusingPolls;
  private int nodeId;

  /** Why the last connection failed. Null while connected, and during the first attempt. */
  private @Nullable Status failure;

  private long outageStartNanos = System.nanoTime();
  private int silentTickCount;
  private int connectedTickCount;
  private int unansweredTickCount;

  /** An established connection that ignores a poll for this long is considered half-open. */
  private final TickTimeout pollTimeout = new TickTimeout();

  private final TickTimeout isolationTimeout = new TickTimeout();

  // How long the node has seemed isolated. A late poll restarts only the second count.
  private int suspectedTickCount;
  private int isolatedTickCount;
  private boolean isProbingIsolation;
  private int pollTickCount;

  /**
   * gRPC waits for ever at the first address of a host name that accepts a connection. So after a
   * timeout, each attempt takes the next address, until one connects.
   */
  private boolean isRotatingAddresses;

  private int addressIndex;

  Endpoint(Cluster cluster, ChannelFactory channelFactory, String address) {
    this.cluster = cluster;
    this.channelFactory = channelFactory;
    this.address = address;
  }

  String getAddress() {
    return address;
  }

  boolean isConnected() {
    return isConnected;
  }

  /** Returns whether node {@code expectedId} answered the last poll. */
  boolean isConnectedTo(int expectedId) {
    return isConnected && nodeId == expectedId;
  }

  /** Returns whether the last poll failed, as on a node that a recovery or restore has dropped. */
  boolean isRefusingPolls() {
    return isRefusingPolls;
  }

  int getNodeId() {
    return nodeId;
  }

  @Nullable Status getFailure() {
    return failure;
  }

  int getSilentTickCount() {
    return silentTickCount;
  }

  int getConnectedTickCount() {
    return connectedTickCount;
  }

  void recordResponse() {
    silentTickCount = 0;
    unansweredTickCount = 0;
  }

  /** Counts every received part of a large response as progress, and runs {@code listener}. */
  CallOptions createCallOptions(Runnable listener) {
    ClientStreamTracer tracer =
        new ClientStreamTracer() {
          @Override
          public void inboundWireSize(long byteCount) {
            recordResponse();
            listener.run();
          }
        };
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return tracer;
          }
        });
  }

  /** Returns whether the present connection still takes new calls, at any later time. */
  BooleanSupplier watchConnection() {
    ManagedChannel watchedChannel = requireNonNull(channel);
    return () -> !watchedChannel.isShutdown();
  }

  /** Returns a channel whose calls node {@code targetId} serves. Call it only while connected. */
  Channel getChannelTo(int targetId) {
    Metadata headers = new Metadata();
    headers.put(Headers.NODE_ID, Integer.toString(targetId));
    return ClientInterceptors.intercept(
        requireNonNull(channel), MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /** See {@link NodeConnection#callOnce}. A call waits for a connection attempt in progress. */
  <Q, R> void callOnce(
      int targetId,
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<@Nullable R, Status> callback) {
    if (!channelCreation.isDone()) {
      var unused =
          channelCreation.thenRun(
              () -> callOnce(targetId, method, request, timeoutNanos, callback));
    } else if (channel == null) {
      Status status = requireNonNull(failure);
      cluster.execute(() -> callback.accept(null, status));
    } else {
      CallOptions options =
          createCallOptions(() -> {}).withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS);
      ManagedChannel callChannel = channel;
      startCall(
          getChannelTo(targetId),
          method,
          options,
          request,
          (response, status) -> callback.accept(response, explainShutdown(callChannel, status)));
    }
  }

  /**
   * gRPC reports only that a channel was shut down. Its code stays, since the outcome depends on
   * it.
   */
  private Status explainShutdown(ManagedChannel callChannel, Status status) {
    return status.getCode() == Status.Code.UNAVAILABLE
            && callChannel.isShutdown()
            && failure != null
        ? status.withDescription(failure.getDescription())
        : status;
  }

  /**
   * Each attempt has a new channel. That resolves the host name and reads the CA file again, and
   * avoids gRPC's reconnection backoff, which grows from 1 s to 120 s.
   */
  void connect() {
    channelCreation =
        CompletableFuture.supplyAsync(
                () -> ChannelFactory.resolveHost(address), Timers.TASK_EXECUTOR)
            .thenAcceptAsync(this::createChannel, cluster::execute)
            .exceptionallyAsync(
                error -> {
                  Throwable cause = requireNonNull(error.getCause());
                  disconnect(
                      Status.UNAVAILABLE
                          .withDescription(cause.getMessage())
                          .withCause(cause.getCause()));
                  return null;
                },
                cluster::execute);
  }

  /** Reads the topology, unless a poll is outstanding. */
  void pollTopology() {
    ManagedChannel polledChannel = channel;
    if (isPolling || polledChannel == null) {
      return;
    }
    isPolling = true;
    pollTickCount = 0;
    startCall(
        polledChannel,
        FactdGrpc.getGetTopologyMethod(),
        CallOptions.DEFAULT.withDeadlineAfter(getPollDeadline()),
        GetTopologyRequest.getDefaultInstance(),
        (topology, status) -> {
          if (polledChannel.equals(channel)) {
            handlePollResult(polledChannel, topology, status);
          }
        });
  }

  /** Timeouts count ticks, so that a pause of this process does not expire them. */
  void tick() {
    silentTickCount++;
    pollTimeout.tick();
    if (isConnected) {
      connectedTickCount++;
    }
    if (!isPolling) {
      return;
    }
    if (++pollTickCount >= LATE_POLL_TICK_COUNT) {
      isolatedTickCount = 0;
    }
    boolean isEstablished = requireNonNull(channel).getState(false) == ConnectivityState.READY;
    if (++unansweredTickCount
        > (isEstablished ? pollTimeout.getTickCount() : TickTimeout.MIN_TICK_COUNT)) {
      if (isEstablished) {
        pollTimeout.recordExpiry();
      }
      isRotatingAddresses = true;
      long seconds = Cluster.TICK_INTERVAL.multipliedBy(unansweredTickCount).toSeconds();
      disconnect(Status.UNAVAILABLE.withDescription("no response for " + seconds + " s"));
    }
  }

  /**
   * Reconnects if the node here has long been cut off from its cluster, since a load balancer then
   * chooses another. Call it at each tick.
   */
  void checkIsolation(boolean isIsolated) {
    isolationTimeout.tick();
    suspectedTickCount = isIsolated && isConnected ? suspectedTickCount + 1 : 0;
    isolatedTickCount = Math.min(isolatedTickCount + 1, suspectedTickCount);
    if (isolatedTickCount > isolationTimeout.getTickCount()) {
      leaveIsolatedNode();
    } else if (suspectedTickCount > isolationTimeout.getTickCount() && !isProbingIsolation) {
      probeIsolation();
    }
  }

  /** Records that a node has completed a barrier, however late the response was. */
  void recordBarrier() {
    suspectedTickCount = 0;
  }

  /** Congestion delays a probe, but only a node that cannot complete a barrier refuses it. */
  private void probeIsolation() {
    ManagedChannel probedChannel = channel;
    isProbingIsolation = true;
    callOnce(
        nodeId,
        FactdGrpc.getGetMethod(),
        NodeHealth.PROBE,
        getPollDeadline().toNanos(),
        (response, status) -> {
          isProbingIsolation = false;
          if (response != null) {
            recordBarrier();
          } else if (status.getCode() == Status.Code.UNAVAILABLE
              && Objects.equals(probedChannel, channel)
              && suspectedTickCount > isolationTimeout.getTickCount()) {
            leaveIsolatedNode();
          }
        });
  }

  private void leaveIsolatedNode() {
    isolationTimeout.recordExpiry();
    disconnect(Status.UNAVAILABLE.withDescription("the node reaches no majority"));
  }

  /** Behind a load balancer, one poll can hang while other calls keep the connection alive. */
  private Duration getPollDeadline() {
    return Cluster.TICK_INTERVAL.multipliedBy(2L * pollTimeout.getTickCount());
  }

  /** Ends the connection and its calls, and connects again after a delay. */
  void disconnect(Status cause) {
    reconnectLater(Statuses.addContext(address, cause));
  }

  void close() {
    isClosed = true;
    drainingChannels.forEach(ManagedChannel::shutdownNow);
    disconnect(Status.UNAVAILABLE.withDescription("the connection was closed"));
  }

  private void createChannel(List<InetAddress> hostAddresses) {
    if (!isClosed) {
      NettyChannelBuilder builder =
          isRotatingAddresses && hostAddresses.size() > 1
              ? channelFactory.createBuilder(
                  address, hostAddresses.get(Math.floorMod(++addressIndex, hostAddresses.size())))
              : channelFactory.createBuilder(address);
      channel = builder.intercept(cluster.createInterceptor(address)).build();
      pollTopology();
    }
  }

  private void handlePollResult(
      ManagedChannel polledChannel, @Nullable Topology topology, Status status) {
    isRefusingPolls = topology == null;
    if (topology != null) {
      finishPoll(polledChannel, topology.getNodeId());
      cluster.acceptTopology(topology);
    } else if (isConnected) {
      recordResponse();
      isPolling = false; // The connection stays, and its other calls get their own errors.
      cluster.updateNodes();
    } else if (polledChannel.getState(false) == ConnectivityState.READY) {
      pollStatus(polledChannel, status);
    } else {
      reconnectLater(status);
    }
  }

  /** A node that has not joined its cluster refuses GetTopology, but describes itself. */
  private void pollStatus(ManagedChannel polledChannel, Status refusal) {
    startCall(
        polledChannel,
        FactdGrpc.getGetNodeStatusMethod(),
        CallOptions.DEFAULT,
        GetNodeStatusRequest.getDefaultInstance(),
        (response, status) -> {
          if (!polledChannel.equals(channel)) {
            return;
          }
          if (response == null) {
            reconnectLater(refusal);
          } else {
            finishPoll(polledChannel, response.getTopology().getNodeId());
            cluster.acceptMembers(response.getTopology());
          }
        });
  }

  private void finishPoll(ManagedChannel polledChannel, int answeringId) {
    isPolling = false;
    if (!isConnected) {
      polledChannel.notifyWhenStateChanged(
          ConnectivityState.READY,
          () -> {
            if (polledChannel.equals(channel)) {
              // After a GOAWAY, the open calls continue. Otherwise they end by themselves.
              drainingChannels.removeIf(ManagedChannel::isTerminated);
              drainingChannels.add(polledChannel.shutdown());
              channel = null;
              disconnect(Status.UNAVAILABLE.withDescription("the connection was lost"));
            }
          });
    }
    isConnected = true;
    isRotatingAddresses = false;
    failure = null;
    nodeId = answeringId;
  }

  private void reconnectLater(Status cause) {
    long nowNanos = System.nanoTime();
    if (isConnected) {
      outageStartNanos = nowNanos;
    }
    if (channel != null) {
      channel.shutdownNow();
    }
    channel = null;
    failure = cause;
    isConnected = false;
    isPolling = false;
    connectedTickCount = 0;
    unansweredTickCount = 0;
    if (!isClosed) {
      long delayNanos = MIN_RECONNECT_DELAY_NANOS + (nowNanos - outageStartNanos) / 64;
      cluster.schedule(this::connect, Math.min(delayNanos, MAX_RECONNECT_DELAY_NANOS));
      cluster.updateNodes();
    }
  }

  private <Q, R> void startCall(
      Channel callChannel,
      MethodDescriptor<Q, R> method,
      CallOptions options,
      Q request,
      BiConsumer<@Nullable R, Status> callback) {
    ClientCalls.asyncUnaryCall(
        callChannel.newCall(method, options),
        request,
        new StreamObserver<R>() {
          @Override
          public void onNext(R response) {
            recordResponse();
            callback.accept(response, Status.OK);
          }

          @Override
          public void onError(Throwable error) {
            callback.accept(null, Statuses.addContext(address, Status.fromThrowable(error)));
          }

          @Override
          public void onCompleted() {}
        });
  }
}
