package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import dev.factd.transport.incarnation.IncarnationTable;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One-way messages between the nodes of a cluster. A node connects to each peer once for each lane.
 * Both send on the connections that the node with the lower id has opened, so that a reply carries
 * the TCP acknowledgement of its request. While a link is broken, a third node relays its messages.
 * Any thread may call any method.
 */
public final class PeerTransport implements Closeable {
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  /** Channels range from this to 255. Lower ones belong to the transport. */
  public static final int FIRST_CHANNEL = 5;

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);

  private final TransportContext context;
  private final PeerTable peers;
  private final FrameRouter router;
  private volatile @Nullable Channel listeningChannel;

  /** Creates a transport that stores nothing, and is only disconnected once it is replaced. */
  public PeerTransport(TransportConfig config, EventLoop barrierLoop) {
    this(config, barrierLoop, IncarnationStore.NONE, () -> {}, _ -> {});
  }

  /**
   * @param barrierLoop an NIO loop, which the caller shuts down after {@link #close}
   * @param replacementHandler see {@link IncarnationTable.Host#onReplaced}
   * @param revertHandler gets the id of a peer that knows a later state of this process, which was
   *     therefore reverted to a snapshot of its memory, and should exit
   */
  public PeerTransport(
      TransportConfig config,
      EventLoop barrierLoop,
      IncarnationStore store,
      Runnable replacementHandler,
      IntConsumer revertHandler) {
    this(
        config,
        barrierLoop,
        store,
        replacementHandler,
        revertHandler,
        Incarnation.create(System.currentTimeMillis(), new SecureRandom()));
  }

  PeerTransport(
      TransportConfig config,
      EventLoop barrierLoop,
      IncarnationStore store,
      Runnable replacementHandler,
      IntConsumer revertHandler,
      Incarnation candidate) {
    IncarnationTable incarnations =
        new IncarnationTable(
            config.nodeId(),
            candidate,
            store.getLoadedIncarnations(),
            new IncarnationTable.Host() {
              @Override
              public void storeState(Announcement state, Runnable onStored) {
                Thread.ofPlatform()
                    .daemon()
                    .name("incarnation-store")
                    .start(
                        () -> {
                          store.writeState(state);
                          waitForDeliveries();
                          onStored.run();
                        });
              }

              @Override
              public void onReplaced() {
                replacementHandler.run();
              }
            });
    int ioThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);
    context =
        new TransportContext(
            config,
            incarnations,
            new RevertDetector(candidate.processId(), revertHandler),
            new ClusterUid(),
            this::receiveFrame,
            barrierLoop,
            new MultiThreadIoEventLoopGroup(
                ioThreadCount,
                ThreadPriority.wrapFactory(new DefaultThreadFactory("peer-io")),
                NioIoHandler.newFactory()),
            new AtomicReference<>(),
            new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true),
            new CopyOnWriteArrayList<>(),
            new AtomicLong(),
            new FailureLog());
    peers = new PeerTable(context);
    router = new FrameRouter(context, peers);
    var _ =
        context
            .ioLoops()
            .scheduleWithFixedDelay(
                this::runTick, 0, RouteTable.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void runTick() {
    router.tick();
    context.barrierLoop().execute(() -> context.listeners().forEach(PeerListener::onTick));
  }

  /** Starts to accept connections. Blocks until the port is bound. */
  public void start() throws IOException {
    start(new ChannelInboundHandlerAdapter());
  }

  /** Like {@link #start()}. {@code acceptHandler} gets each new connection, and may close it. */
  public void start(ChannelHandler acceptHandler) throws IOException {
    TransportConfig config = context.config();
    PeerTls tls = config.tls();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(context.ioLoops())
            .channel(NioServerSocketChannel.class)
            .handler(acceptHandler)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    context.openChannels().add(channel);
                    new InboundConnection(context, peers)
                        .addToPipeline(channel, tls == null ? null : tls.serverContext());
                  }
                })
            .bind(config.bindAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s: %s"
              .formatted(config.bindAddress(), binding.cause().getMessage()),
          binding.cause());
    }
    listeningChannel = binding.channel();
  }

  /** Set what is known before {@link #start}. */
  public ClusterUid getClusterUid() {
    return context.clusterUid();
  }

  /** Starts the reports that reveal a revert of this process. Release 0.6.0 lacks them. */
  public void enableRevertReports() {
    context.revertDetector().enableReports();
  }

  public IncarnationTable getIncarnations() {
    return context.incarnations();
  }

  /** Returns the number of nodes that have an address, with this one. */
  public int getNodeCount() {
    return peers.getConfiguredCount() + 1;
  }

  /** Returns the number of connections that the nodes with an address open to this one. */
  public int getExpectedConnectionCount() {
    return peers.getConfiguredCount() * Lane.values().length + peers.getGroupConnectionCount();
  }

  public int getNodeId() {
    return context.config().nodeId();
  }

  /**
   * Replaces the {@code host:port} addresses of the peers, and connects to them. A node that is not
   * in the map is reached at its advertised address for as long as it is connected to this one.
   */
  public void setPeerAddresses(Map<Integer, String> addresses) {
    peers.setAddresses(addresses);
  }

  /** Sets the receiver of a channel. Messages that arrive before that are dropped. */
  public void setHandler(int channel, MessageHandler handler) {
    checkChannel(channel);
    router.setHandler(channel, handler);
  }

  /** Adds a listener for later events. */
  public void addPeerListener(PeerListener listener) {
    context.listeners().add(listener);
  }

  /** Returns whether all lanes to another node, or to its relay, are connected. */
  public boolean isConnected(int nodeId) {
    return router.isRouteConnected(nodeId);
  }

  /** Returns whether the bulk lane to another node, or to its relay, works in both directions. */
  public boolean isBulkLaneConnected(int nodeId) {
    return router.isBulkLaneConnected(nodeId);
  }

  /** See {@link RouteTable#isSilent}. I/O threads answer probes, so load does not cause silence. */
  public boolean isSilent(int nodeId) {
    return router.isSilent(nodeId);
  }

  /** Returns the peers whose route passes a relay. A route without traffic counts as direct. */
  public List<Integer> listRelayedNodeIds() {
    return router.listRelayedNodeIds();
  }

  /**
   * Returns whether the bulk lane alone is down or keeps failing on the links to most other nodes,
   * and to at least two. The fault is then most likely on this node's host, and no relay avoids it.
   */
  public boolean isLosingLargeFrames() {
    long linkCount = peers.countBulkFailures(System.nanoTime());
    return linkCount >= 2 && 2 * linkCount > peers.getConfiguredCount();
  }

  /**
   * Returns the shortest recent round trip to another node, as a multiple of {@link
   * RouteTable#TICK_MILLIS}, or 0 if it has not replied. The first call starts the measurement.
   */
  public int getRoundTripMillis(int nodeId) {
    return (int) (router.getRoundTripTicks(nodeId) * RouteTable.TICK_MILLIS);
  }

  /**
   * Sends a message to another node without blocking. Messages on one lane to one peer stay in
   * order while the connection and the route last. The message is dropped if the lane is
   * disconnected or has 128 MiB unsent. The caller must not modify {@code payload} afterwards.
   */
  public void send(int nodeId, Lane lane, int channel, byte[] payload) {
    checkChannel(channel);
    if (payload.length > MAX_PAYLOAD_BYTES) {
      LOG.error(
          "Dropped a message of {} bytes on channel {}: the limit is {} bytes",
          payload.length,
          channel,
          MAX_PAYLOAD_BYTES);
      return;
    }
    router.sendFrame(nodeId, lane, new Frame(channel, payload));
  }

  /** Like {@link #sendToGroup(int, int, Lane, int, byte[])}, with the bulk lane. */
  public void sendToGroup(int nodeId, int groupId, int channel, byte[] payload) {
    sendToGroup(nodeId, groupId, Lane.BULK, channel, payload);
  }

  /**
   * Like {@link #send}, but the peer normally reads the message on the thread that runs {@code
   * groupId} there. {@code fallbackLane} carries it while that thread has no connection, and a
   * message may overtake others when the connection changes.
   */
  public void sendToGroup(int nodeId, int groupId, Lane fallbackLane, int channel, byte[] payload) {
    checkChannel(channel);
    if (payload.length > MAX_PAYLOAD_BYTES
        || !router.trySendToGroup(nodeId, groupId, new Frame(channel, payload))) {
      send(nodeId, fallbackLane, channel, payload);
    }
  }

  /** Call it before {@link #start}. */
  public void setGroupThreads(GroupThreads threads) {
    context.groupThreads().set(threads);
  }

  /** Sets the least mean time between two writes to a connection. The barrier lane is exempt. */
  public void setFlushInterval(long intervalNanos) {
    context.flushIntervalNanos().set(intervalNanos);
  }

  /**
   * Drops later frames on the links to {@code droppedNodeIds}, and delays all others. Connections
   * stay up.
   */
  public void injectFaults(Set<Integer> droppedNodeIds, long delayNanos) {
    router.injectFaults(droppedNodeIds, delayNanos);
  }

  /** Fault injection: delays only the frames to these nodes, or to all if the set is empty. */
  public void limitDelayTo(Set<Integer> nodeIds) {
    router.limitDelayTo(nodeIds);
  }

  /** Fault injection: while {@code isDisabled}, this node forwards no frame of another node. */
  public void injectRelayFailure(boolean isDisabled) {
    router.injectRelayFailure(isDisabled);
  }

  /** Closes all sockets and waits for that. Must not be called from an event loop. */
  @Override
  public void close() {
    Channel listener = listeningChannel;
    if (listener != null) {
      listener.close().awaitUninterruptibly();
    }
    peers.close();
    context.openChannels().close().awaitUninterruptibly();
    context.ioLoops().shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** A frame that a loop admitted before a fence must reach its handler before the fence counts. */
  private void waitForDeliveries() {
    List<EventExecutor> loops = new ArrayList<>(List.of(context.barrierLoop()));
    context.ioLoops().forEach(loops::add);
    GroupThreads threads = context.groupThreads().get();
    if (threads != null) {
      loops.addAll(threads.listStartedThreads());
    }
    try {
      loops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
    } catch (RejectedExecutionException _) {
      // The transport is closed, and delivers nothing.
    }
  }

  private void receiveFrame(Hello hello, Frame frame) throws ProtocolException {
    router.receiveFrame(hello, frame);
  }

  private static void checkChannel(int channel) {
    if (channel < FIRST_CHANNEL || channel >= Frame.CHANNEL_COUNT) {
      throw new IllegalArgumentException(
          "channel " + channel + " is not in the range " + FIRST_CHANNEL + " to 255");
    }
  }
}
