package dev.factd.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.Headers;
import dev.factd.protocol.HistoryPosition;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request of a connection, and its response. The connection's thread owns it. */
final class HttpExchange {
  private static final long HEAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long BODY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int EVENT_STREAM_TIMEOUT_FACTOR = 10;
  private static final int MAX_DISCARDED_BYTES = 32 << 20;

  // The origin form or the absolute form of a request target. The groups are the path and the
  // query.
  private static final Pattern TARGET = Pattern.compile("(?i:https?://[^/]*)?(/[^?#]*)\\??([^#]*)");

  private final HttpConnection connection;
  private final Supplier<TermHistory> history;
  private final HttpHeaders responseHeaders =
      new DefaultHttpHeaders()
          .set("Cache-Control", "no-store")
          .set("X-Content-Type-Options", "nosniff")
          .set("Cross-Origin-Resource-Policy", "same-origin");
  private @Nullable HttpRequest request;
  private String rawPath = "";
  private String rawQuery = "";
  private long bodyDeadlineNanos;
  private boolean isContinueExpected;
  private boolean hasUnreadBody;
  private boolean isKeepAlive;
  private boolean isStreaming;
  private boolean hasPositionHeader;
  private Duration writeTimeout;

  HttpExchange(HttpConnection connection, Supplier<TermHistory> history, Duration writeTimeout) {
    this.writeTimeout = writeTimeout;
    this.history = history;
    this.connection = connection;
  }

  /** Waits for the request line and headers. Throws {@link HttpException} if they are malformed. */
  void readHead() throws IOException {
    request = connection.readHead(System.nanoTime() + HEAD_TIMEOUT_NANOS);
    bodyDeadlineNanos = System.nanoTime() + BODY_TIMEOUT_NANOS;
    isContinueExpected = HttpUtil.is100ContinueExpected(request);
    isKeepAlive = HttpUtil.isKeepAlive(request) && request.protocolVersion().isKeepAliveDefault();
    hasUnreadBody = true;
    Matcher target = TARGET.matcher(request.uri());
    if (!target.matches()) {
      throw HttpException.createInvalidArgument("the URL must have a path, and no fragment");
    }
    rawPath = target.group(1);
    rawQuery = target.group(2);
  }

  String getMethod() {
    return Objects.requireNonNull(request).method().name();
  }

  String getRawPath() {
    return rawPath;
  }

  String getRawQuery() {
    return rawQuery;
  }

  HttpHeaders getRequestHeaders() {
    return Objects.requireNonNull(request).headers();
  }

  HttpHeaders getResponseHeaders() {
    return responseHeaders;
  }

  /** Call it only if the history continues from the client's position, which this one replaces. */
  void enablePositionHeader() {
    hasPositionHeader = true;
  }

  Cancellation watchDisconnection() {
    return connection.watchDisconnection();
  }

  /** Returns the complete body, or throws. {@code onPart} gets the size of each part. */
  byte[] readBody(int maxByteCount, IntConsumer onPart) throws IOException {
    if (isContinueExpected) {
      isContinueExpected = false;
      connection.writeMessage(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
          writeTimeout);
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    while (hasUnreadBody) {
      ByteString part = readBodyPart();
      onPart.accept(part.size());
      part.writeTo(body);
      if (body.size() > maxByteCount) {
        throw new HttpException(
            413, "INVALID_ARGUMENT", "the body exceeds " + maxByteCount + " bytes");
      }
    }
    return body.toByteArray();
  }

  /**
   * Reads to the end of the request. Ignoring a body would drop the conditions or options in it.
   */
  void requireEmptyBody() throws IOException {
    isContinueExpected &= HttpUtil.getContentLength(Objects.requireNonNull(request), -1L) != 0;
    while (hasUnreadBody) {
      if (isContinueExpected || !readBodyPart().isEmpty()) {
        throw HttpException.createInvalidArgument(
            "this request takes no body; its options are query parameters");
      }
    }
  }

  private ByteString readBodyPart() throws IOException {
    try {
      HttpConnection.BodyPart part = connection.readBodyPart(bodyDeadlineNanos);
      hasUnreadBody = !part.isLast();
      return part.bytes();
    } catch (HttpException e) {
      hasUnreadBody = false;
      isKeepAlive = false;
      throw e;
    }
  }

  /** Closing the result completes the body. A short body has a Content-Length. */
  Writer openBody(int statusCode, String contentType) {
    return new ChunkWriter(
        (text, isLast) -> {
          if (isLast && !isStreaming) {
            sendText(statusCode, contentType, text);
            return;
          }
          if (!isStreaming) {
            startStream(statusCode, contentType);
          }
          sendChunk(text);
        });
  }

  private void sendText(int statusCode, String contentType, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    responseHeaders.set("Content-Length", body.length);
    sendHead(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(statusCode),
            Unpooled.wrappedBuffer(body)),
        contentType);
  }

  /** A subscriber may stop reading while it handles an event, so this response waits longer. */
  void startEventStream() throws IOException {
    writeTimeout = writeTimeout.multipliedBy(EVENT_STREAM_TIMEOUT_FACTOR);
    startStream(200, "text/event-stream; charset=utf-8");
  }

  /** Starts a response of unknown length, whose body {@link #sendChunk} sends. */
  private void startStream(int statusCode, String contentType) throws IOException {
    isStreaming = true;
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(statusCode));
    HttpUtil.setTransferEncodingChunked(response, isKeepAlive);
    sendHead(response, contentType);
  }

  void sendChunk(String text) throws IOException {
    connection.writeMessage(
        new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(UTF_8))), writeTimeout);
  }

  private void sendHead(HttpResponse response, String contentType) throws IOException {
    // A client that got no 100 Continue may or may not send its body.
    isKeepAlive &= !isContinueExpected;
    response.headers().add(responseHeaders).set("Content-Type", contentType);
    HistoryPosition position = history.get().getPosition();
    response.headers().set(Headers.RECOVERY_EPOCH.name(), position.epoch());
    if (hasPositionHeader) {
      response.headers().set(Headers.POSITION.name(), position.toString());
    }
    HttpUtil.setKeepAlive(response, isKeepAlive);
    connection.writeMessage(response, writeTimeout);
  }

  /** Completes the response, and returns whether the connection can carry another request. */
  boolean finishResponse() throws IOException {
    if (isStreaming) {
      connection.writeMessage(LastHttpContent.EMPTY_LAST_CONTENT, writeTimeout);
    }
    // A refused request's body is discarded, or the client would see a reset and not the error.
    for (int byteCount = 0;
        hasUnreadBody && !isContinueExpected && byteCount < MAX_DISCARDED_BYTES; ) {
      byteCount += readBodyPart().size();
    }
    return isKeepAlive && !hasUnreadBody;
  }
}
