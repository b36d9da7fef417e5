package dev.factd.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane to one peer connected, or connects one of {@link GroupLinks} once. Its loop owns
 * its state; any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures.
final class OutboundLink {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final long MIN_BACKOFF_MILLIS = 5;
  private static final long MAX_BACKOFF_MILLIS = 500;

  /** A connection to the process {@code processId} that has completed its handshake. */
  private record Session(SendQueue queue, UUID processId) {}

  private final TransportContext transport;
  private final Peer peer;
  private final Lane lane;
  private final int threadIndex;
  private final EventLoop loop;
  private final AtomicBoolean isStarted = new AtomicBoolean();

  /** Set from the end of the handshake until the connection closes. */
  private volatile @Nullable Session session;

  /** A connection that the peer has opened. It carries the frames in place of {@code session}. */
  private final AtomicReference<@Nullable Session> sharedSession = new AtomicReference<>();

  private @Nullable Channel channel;
  private @Nullable Future<?> reconnectTimer;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private volatile boolean isClosed;

  OutboundLink(TransportContext transport, Peer peer, Lane lane) {
    this(
        transport,
        peer,
        lane,
        Hello.NO_THREAD,
        lane == Lane.BARRIER ? transport.barrierLoop() : transport.ioLoops().next());
  }

  OutboundLink(TransportContext transport, Peer peer, Lane lane, int threadIndex, EventLoop loop) {
    this.transport = transport;
    this.peer = peer;
    this.lane = lane;
    this.threadIndex = threadIndex;
    this.loop = loop;
  }

  /** Only the first call has an effect. */
  void start() {
    if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
      resolveAddress();
    }
  }

  /** Returns false if the link is disconnected. */
  boolean sendFrame(Frame frame, long delayNanos) {
    Session own = session;
    if (own != null) {
      Session shared = sharedSession.get();
      SendQueue queue =
          shared != null && shared.processId.equals(own.processId) ? shared.queue : own.queue;
      queue.addFrame(frame, delayNanos, lane == Lane.BARRIER);
    }
    return own != null;
  }

  /** Sends on {@code inboundChannel}, which {@code processId} has opened, until it closes. */
  void shareConnection(Channel inboundChannel, UUID processId) {
    Session shared = createSession(inboundChannel, processId);
    sharedSession.set(shared);
    inboundChannel.closeFuture().addListener(_ -> sharedSession.compareAndSet(shared, null));
  }

  boolean isConnected() {
    return session != null;
  }

  boolean isConnectedToProcess(UUID processId) {
    Session own = session;
    return own != null && own.processId.equals(processId);
  }

  boolean isConnectedToOtherProcess(UUID processId) {
    Session own = session;
    return own != null && !own.processId.equals(processId);
  }

  private boolean isGroupLink() {
    return threadIndex != Hello.NO_THREAD;
  }

  private Session createSession(Channel connectedChannel, UUID processId) {
    if (isGroupLink()) {
      connectedChannel.closeFuture().addListener(_ -> peer.getGroupLinks().onLinkFailure(this));
    } else if (lane == Lane.BULK) {
      connectedChannel
          .closeFuture()
          .addListener(_ -> peer.getBulkFailures().recordFailure(System.nanoTime()));
    } else if (lane == Lane.CONTROL) {
      peer.getBulkFailures().clear();
    }
    return new Session(
        new SendQueue(
            connectedChannel,
            transport.incarnations(),
            () -> transport.revertDetector().createHeartbeat(peer.getNodeId()),
            lane == Lane.BARRIER ? () -> 0 : transport.flushIntervalNanos()::get),
        processId);
  }

  /** Ends the backoff, because the peer is known to be running. */
  void reconnectNow() {
    loop.execute(
        () -> {
          backoffMillis = MIN_BACKOFF_MILLIS;
          if (reconnectTimer != null && reconnectTimer.cancel(false)) {
            resolveAddress();
          }
        });
  }

  void close() {
    isClosed = true;
    loop.execute(
        () -> {
          if (channel != null) {
            channel.close();
          }
        });
  }

  /** Name resolution blocks, so it must not run on an event loop. */
  private void resolveAddress() {
    InetSocketAddress address = peer.getAddress();
    CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(address.getHostString(), address.getPort()),
            Thread::startVirtualThread)
        .thenAcceptAsync(this::connect, loop);
  }

  private void connect(InetSocketAddress address) {
    if (isClosed) {
      return;
    }
    PeerTls tls = transport.config().tls();
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // An ephemeral port must not keep a restarting node from listening on the same number.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    transport.openChannels().add(newChannel);
                    new OutboundConnection()
                        .addToPipeline(newChannel, tls == null ? null : tls.clientContext());
                  }
                })
            .connect(address);
    channel = attempt.channel();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            attempt.channel().closeFuture().addListener(_ -> scheduleReconnect());
          } else {
            loop.execute(() -> onConnectFailure(address, attempt.cause()));
          }
        });
  }

  private void onConnectFailure(InetSocketAddress address, Throwable cause) {
    if (address.isUnresolved()) {
      transport.failureLog().logFailure("to " + address, new IOException("unknown host"));
    } else if (cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException)) {
      peer.onLaneRefused();
    }
    scheduleReconnect();
  }

  private void scheduleReconnect() {
    if (isGroupLink()) {
      peer.getGroupLinks().onLinkFailure(this);
      return;
    }
    if (session != null) {
      session = null;
      backoffMillis = 0;
      peer.onLaneDisconnected();
    }
    if (!isClosed) {
      reconnectTimer = loop.schedule(this::resolveAddress, backoffMillis, TimeUnit.MILLISECONDS);
      backoffMillis = Math.clamp(backoffMillis * 2, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
    }
  }

  private final class OutboundConnection extends Connection {
    OutboundConnection() {
      super(transport);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
      sendHello(context.channel(), peer.getNodeId(), lane, threadIndex);
    }

    @Override
    void onHello(Channel connectedChannel, Hello hello) throws IOException {
      if (hello.senderId() != peer.getNodeId()) {
        throw new ProtocolException(
            "the peer has node id " + hello.senderId() + ", expected " + peer.getNodeId());
      }
      verifyIsNotReplaced(hello);
      transport.incarnations().recordProcess(hello.senderId(), hello.getIncarnation());
      session = createSession(connectedChannel, hello.getIncarnation().processId());
      if (lane == Lane.CONTROL) {
        peer.getGroupLinks().reset();
      }
      if (!isGroupLink()) {
        peer.onLaneConnected();
      }
    }

    @Override
    void onFailure(Channel failedChannel, Throwable cause) {
      transport.failureLog().logFailure("to node " + peer.getNodeId(), cause);
    }
  }
}
