package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.IncarnationTable;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The handshake and heartbeats of either end of a connection. Runs on the connection's loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
abstract class Connection extends SimpleChannelInboundHandler<Frame> {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 1_000;
  private static final long READ_TIMEOUT_MILLIS = 4_000;

  private final TransportConfig config;
  private final ClusterUid clusterUid;
  private final IncarnationTable incarnations;
  private final RevertDetector revertDetector;
  private final FrameReceiver receiver;
  private @Nullable Hello peerHello;

  /** The node to which the hello was sent, or null before that. */
  private @Nullable Integer receiverId;

  Connection(TransportContext transport) {
    this.config = transport.config();
    this.clusterUid = transport.clusterUid();
    this.incarnations = transport.incarnations();
    this.revertDetector = transport.revertDetector();
    this.receiver = transport.receiver();
  }

  /** The peer is a node of this cluster, and its certificate matches {@code hello}. */
  abstract void onHello(Channel channel, Hello hello) throws IOException;

  /** Reports why the connection is about to close. */
  abstract void onFailure(Channel channel, Throwable cause);

  /** The peer is a node of another cluster, and the connection is about to close. */
  void onForeignHello(Channel channel, Hello hello) throws IOException {}

  final void addToPipeline(Channel channel, @Nullable SslContext sslContext) {
    if (sslContext != null) {
      channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new FrameDecoder(), this);
    startIdleTimers(channel);
  }

  /** The timers precede the decoder, so that a large frame that arrives slowly is activity. */
  static void startIdleTimers(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new IdleStateHandler(
                READ_TIMEOUT_MILLIS, HEARTBEAT_INTERVAL_MILLIS, 0, TimeUnit.MILLISECONDS));
  }

  final void sendHello(Channel channel, int peerId, Lane lane, int threadIndex) throws IOException {
    Hello hello =
        new Hello(
            config.clusterId(),
            clusterUid.getValue(),
            config.nodeId(),
            incarnations.getAnnouncement(),
            lane,
            config.advertisedAddress(),
            threadIndex,
            revertDetector.getReport(peerId));
    channel.writeAndFlush(new Frame(Frame.HELLO_CHANNEL, hello.encode()).encode(channel.alloc()));
    receiverId = peerId;
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    if (!context.channel().isOpen()) {
      return;
    }
    if (peerHello == null) {
      Hello hello = Hello.decode(frame.payload());
      verifyHello(context.channel(), hello);
      revertDetector.verifyHello(hello);
      incarnations.mergeAnnouncement(hello.senderId(), hello.announcement());
      onHello(context.channel(), hello);
      peerHello = hello;
      return;
    }
    clusterUid.verifyPeer(peerHello);
    if (frame.channel() == Frame.HELLO_CHANNEL) {
      peerHello = peerHello.withAnnouncement(Announcement.decode(ByteBuffer.wrap(frame.payload())));
      incarnations.mergeAnnouncement(peerHello.senderId(), peerHello.announcement());
    }
    verifyIsNotReplaced(peerHello);
    revertDetector.countFrame(peerHello.senderId());
    if (frame.channel() == Frame.HEARTBEAT_CHANNEL) {
      revertDetector.recordHeartbeat(peerHello, frame);
    } else {
      receiver.receiveFrame(peerHello, frame);
    }
  }

  final void verifyIsNotReplaced(Hello hello) throws ProtocolException {
    if (!incarnations.isAdmitted(hello.senderId(), hello.getIncarnation())) {
      throw new ProtocolException(
          "node %s has a newer process than the one that started at %s, or this node has"
              .formatted(hello.senderId(), hello.getIncarnation().getStartTime()));
    }
  }

  private void verifyHello(Channel channel, Hello hello) throws IOException {
    SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
    if (sslHandler != null) {
      PeerTls.verifySubject(
          (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0],
          hello.senderId());
    }
    try {
      if (!hello.clusterId().equals(config.clusterId())) {
        throw new ProtocolException(
            "the peer has cluster id '%s', expected '%s'"
                .formatted(hello.clusterId(), config.clusterId()));
      }
      clusterUid.verifyPeer(hello);
    } catch (ProtocolException e) {
      onForeignHello(channel, hello);
      throw e;
    }
    if (hello.senderId() == config.nodeId()) {
      throw new ProtocolException("the peer has this node's id " + config.nodeId());
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idleEvent) {
      if (idleEvent.state() == IdleState.READER_IDLE) {
        exceptionCaught(
            context, new SocketTimeoutException("no data for " + READ_TIMEOUT_MILLIS + " ms"));
      } else if (receiverId != null && context.channel().isWritable()) {
        context.writeAndFlush(revertDetector.createHeartbeat(receiverId).encode(context.alloc()));
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onFailure(context.channel(), cause);
    // Bypasses the TLS close_notify, which would wait behind unsent data.
    context.pipeline().firstContext().close();
  }
}
