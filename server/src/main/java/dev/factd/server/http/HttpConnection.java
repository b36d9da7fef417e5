package dev.factd.server.http;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Lets one virtual thread read and write a channel's HTTP messages with blocking calls. The channel
 * reads only on demand, so the queue holds at most one read from the socket.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  sealed interface Event {}

  /** A piece of a request's body. Every request ends with one that has {@code isLast}. */
  record BodyPart(ByteString bytes, boolean isLast) implements Event {}

  private record Head(HttpRequest request) implements Event {}

  private record DecodingFailure(Throwable cause) implements Event {}

  private record EndOfInput() implements Event {}

  private final Channel channel;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  HttpConnection(Channel channel) {
    this.channel = channel;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      events.add(new DecodingFailure(message.decoderResult().cause()));
    } else if (message instanceof HttpRequest request) {
      events.add(new Head(request));
    } else if (message instanceof HttpContent part) {
      events.add(
          new BodyPart(
              ByteString.copyFrom(part.content().nioBuffer()), part instanceof LastHttpContent));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      events.add(new EndOfInput());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    events.add(new EndOfInput());
  }

  /** The client has reset the connection, or its TLS handshake has failed. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  /** Returns the next request line with its complete headers. */
  HttpRequest readHead(long deadlineNanos) throws IOException {
    return ((Head) readEvent(deadlineNanos)).request();
  }

  BodyPart readBodyPart(long deadlineNanos) throws IOException {
    return (BodyPart) readEvent(deadlineNanos);
  }

  /** Throws {@link HttpException} for malformed input, after which nothing more can be read. */
  private Event readEvent(long deadlineNanos) throws IOException {
    if (events.isEmpty()) {
      channel.read();
    }
    try {
      return switch (events.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        case null ->
            throw new SocketTimeoutException("no complete request arrived before the deadline");
        case EndOfInput _ -> throw new EOFException("the client has closed the connection");
        case DecodingFailure(Throwable cause) ->
            throw HttpException.createInvalidArgument(
                "the HTTP request is malformed: " + cause.getMessage());
        case Event event -> event;
      };
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while reading a request", e);
    }
  }

  /** Blocks while the client does not read, for at most {@code timeout}. Thread-safe. */
  void writeMessage(HttpObject message, Duration timeout) throws IOException {
    ChannelFuture write = channel.writeAndFlush(message);
    if (!write.awaitUninterruptibly(timeout.toMillis())) {
      close();
    }
    if (!write.isSuccess()) {
      throw new IOException("cannot write the response", write.cause());
    }
  }

  /** Starts a read, because only a read detects that the client has closed the connection. */
  Cancellation watchDisconnection() {
    if (events.size() <= 1) {
      channel.read();
    }
    return () -> events.contains(new EndOfInput());
  }

  void close() {
    var _ = channel.close();
  }
}
