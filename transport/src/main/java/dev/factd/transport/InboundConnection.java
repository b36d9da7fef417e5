package dev.factd.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** An accepted connection. It delivers the messages of one peer and lane, on its own loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the failures.
final class InboundConnection extends Connection {
  private final TransportContext transport;
  private final PeerTable peers;
  private final AtomicReferenceArray<MessageHandler> handlers;

  InboundConnection(
      TransportContext transport, PeerTable peers, AtomicReferenceArray<MessageHandler> handlers) {
    super(transport);
    this.transport = transport;
    this.peers = peers;
    this.handlers = handlers;
  }

  @Override
  void onHello(Channel channel, Hello hello) throws IOException {
    peers.addInboundConnection(hello.senderId(), hello.advertisedAddress());
    channel.closeFuture().addListener(_ -> peers.removeInboundConnection(hello.senderId()));
    if (hello.lane() == Lane.BARRIER) {
      moveToLoop(channel, transport.barrierLoop(), hello.lane());
    } else {
      sendHello(channel, hello.lane());
    }
  }

  /** The peer sends no message before this node's hello, so none is read during the move. */
  private void moveToLoop(Channel channel, EventLoop loop, Lane lane) {
    channel.pipeline().remove(IdleStateHandler.class);
    ChannelFutureListener onRegistered =
        registration -> {
          if (registration.isSuccess()) {
            startIdleTimers(channel);
            sendHello(channel, lane);
          }
        };
    channel.deregister().addListener(_ -> loop.register(channel).addListener(onRegistered));
  }

  /** Answers, so that the other node can log the mismatch too. */
  @Override
  void onForeignHello(Channel channel, Hello hello) throws IOException {
    sendHello(channel, hello.lane());
  }

  @Override
  void onFrame(int senderId, Frame frame) {
    MessageHandler handler = handlers.get(frame.channel());
    if (handler != null) {
      handler.onMessage(senderId, frame.payload());
    }
  }

  @Override
  void onFailure(Channel channel, Throwable cause) {
    transport.failureLog().logFailure("from " + channel.remoteAddress(), cause);
  }
}
