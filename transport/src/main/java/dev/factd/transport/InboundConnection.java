package dev.factd.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.ProtocolException;

/** An accepted connection. It belongs to one peer and lane, and runs on its own loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures.
final class InboundConnection extends Connection {
  private final TransportContext transport;
  private final PeerTable peers;

  InboundConnection(TransportContext transport, PeerTable peers) {
    super(transport);
    this.transport = transport;
    this.peers = peers;
  }

  @Override
  void onHello(Channel channel, Hello hello) throws IOException {
    try {
      verifyIsNotReplaced(hello);
    } catch (ProtocolException e) {
      // The answer makes a replaced process exit, and a new one raise its generation.
      sendHello(channel, hello.senderId(), hello.lane(), hello.threadIndex());
      throw e;
    }
    peers.verifyProcess(hello);
    peers.addInboundConnection(hello.senderId(), hello.advertisedAddress());
    channel.closeFuture().addListener(_ -> peers.removeInboundConnection(hello.senderId()));
    GroupThreads threads = transport.groupThreads().get();
    if (hello.threadIndex() != Hello.NO_THREAD && threads != null) {
      peers.countGroupConnection(channel);
      moveToLoop(channel, threads.getThread(hello.threadIndex()), hello);
    } else if (hello.lane() == Lane.BARRIER) {
      moveToLoop(channel, transport.barrierLoop(), hello);
    } else {
      if (hello.lane() == Lane.BULK) {
        peers.countBulkConnection(hello.senderId(), channel);
      }
      completeHandshake(channel, hello);
    }
  }

  private void completeHandshake(Channel channel, Hello hello) throws IOException {
    sendHello(channel, hello.senderId(), hello.lane(), hello.threadIndex());
    Peer peer = peers.getPeer(hello.senderId());
    if (peer != null && hello.senderId() < transport.config().nodeId()) {
      OutboundLink link =
          hello.threadIndex() == Hello.NO_THREAD
              ? peer.getLink(hello.lane())
              : peer.getGroupLinks().getLink(hello.threadIndex());
      if (link != null) {
        link.shareConnection(channel, hello.getIncarnation().processId());
      }
    }
  }

  /** The peer sends no message before this node's hello, so none is read during the move. */
  private void moveToLoop(Channel channel, EventLoop loop, Hello hello) {
    channel.pipeline().remove(IdleStateHandler.class);
    ChannelFutureListener onRegistered =
        registration -> {
          if (registration.isSuccess()) {
            startIdleTimers(channel);
            completeHandshake(channel, hello);
          }
        };
    channel.deregister().addListener(_ -> loop.register(channel).addListener(onRegistered));
  }

  /** Answers, so that the other node can log the mismatch too. */
  @Override
  void onForeignHello(Channel channel, Hello hello) throws IOException {
    sendHello(channel, hello.senderId(), hello.lane(), hello.threadIndex());
  }

  @Override
  void onFailure(Channel channel, Throwable cause) {
    transport.failureLog().logFailure("from " + channel.remoteAddress(), cause);
  }
}
