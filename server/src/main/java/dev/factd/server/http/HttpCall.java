package dev.factd.server.http;

import com.google.common.base.Splitter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.server.grpc.ResponseBudget;
import dev.factd.server.security.AuthorizedNode;
import dev.factd.server.security.Authorizer;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** An authorized request and its response. The request's thread owns it. */
final class HttpCall implements AutoCloseable {
  /** JSON is larger than the encoded request, whose limit the node checks. */
  static final int MAX_BODY_BYTES = 2 * Limits.MAX_REQUEST_BYTES;

  /** The objects of a JSON token take as much heap as a text of this size does in its body. */
  private static final int TOKEN_BYTES = 24;

  private static final int MIN_COUNTED_BODY_BYTES = 4 << 10;

  private static final String JSON_TYPE = "application/json";

  private final HttpExchange exchange;
  private final String key;
  private final Map<String, String> parameters;
  private final Authorizer.Grant grant;
  private final Semaphore bodyBudget;
  private final ResponseBudget.Reservation responseReservation;
  private int reservedByteCount;

  /** {@code bodyBudget} has a permit for each byte that all calls together may hold. */
  HttpCall(
      HttpExchange exchange,
      Route route,
      Authorizer.Grant grant,
      Semaphore bodyBudget,
      ResponseBudget.Reservation responseReservation) {
    this.responseReservation = responseReservation;
    this.exchange = exchange;
    this.grant = grant;
    this.bodyBudget = bodyBudget;
    checkHeaders(exchange);
    key = UrlDecoder.decodePath(exchange.getRawPath().substring(route.path().length()));
    parameters = UrlDecoder.decodeQuery(exchange.getRawQuery(), route.parameterNames());
  }

  /**
   * Ignoring these headers would overwrite a record unconditionally, or store partial or compressed
   * bytes.
   */
  private static void checkHeaders(HttpExchange exchange) {
    if (exchange.getMethod().equals("GET")) {
      return;
    }
    HttpHeaders headers = exchange.getRequestHeaders();
    for (String name : List.of("If-Match", "If-None-Match", "If-Unmodified-Since")) {
      if (headers.contains(name)) {
        throw HttpException.createInvalidArgument(
            "the header '%s' is not supported; use the query parameter 'version', or body.conditions of /v1/write"
                .formatted(name));
      }
    }
    if (headers.contains("Content-Range")) {
      throw HttpException.createInvalidArgument(
          "the header 'Content-Range' is not supported; send the whole body");
    }
    checkEncoding(headers, "Content-Encoding", "identity");
    checkEncoding(headers, "Transfer-Encoding", "chunked");
  }

  private static void checkEncoding(HttpHeaders headers, String name, String supportedValue) {
    for (String value : headers.getAll(name)) {
      if (!value.equalsIgnoreCase(supportedValue)) {
        throw new HttpException(
            415, "INVALID_ARGUMENT", "the header '" + name + ": " + value + "' is not supported");
      }
    }
  }

  HttpExchange getExchange() {
    return exchange;
  }

  Authorizer.Grant getGrant() {
    return grant;
  }

  AuthorizedNode authorize(NodeApi node) {
    return new AuthorizedNode(node, grant.getCaller());
  }

  @Nullable String getAuthorization() {
    return exchange.getRequestHeaders().get("Authorization");
  }

  /** Returns the key or name at the end of the path. */
  String getKey() {
    return key;
  }

  boolean hasParameter(String name) {
    return parameters.containsKey(name);
  }

  /** Sets the fields of {@code builder} that have a query parameter of the same name. */
  <B extends Message.Builder> B mergeParameters(B builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      String text = parameters.get(field.getName());
      if (text != null && field.isRepeated()) {
        for (String element : Splitter.on(',').split(text)) {
          builder.addRepeatedField(
              field, ProtoJsonParser.parseScalar(field, element, field.getName()));
        }
      } else if (text != null) {
        builder.setField(field, ProtoJsonParser.parseScalar(field, text, field.getName()));
      }
    }
    return builder;
  }

  /** Requires the JSON content type, which an HTML form cannot send. */
  <B extends Message.Builder> B mergeBody(B builder) throws IOException {
    String type = exchange.getRequestHeaders().get("Content-Type");
    if (type == null || !type.matches("(?i)" + JSON_TYPE + "\\s*(;.*)?")) {
      throw new HttpException(
          415, "INVALID_ARGUMENT", "the header 'Content-Type: " + JSON_TYPE + "' is required");
    }
    byte[] json = readBody(MAX_BODY_BYTES);
    if (json.length >= MIN_COUNTED_BODY_BYTES) {
      reserveBodyBytes(TOKEN_BYTES * ProtoJsonParser.countTokens(json));
    }
    return ProtoJsonParser.mergeJson(json, builder);
  }

  byte[] readBody(int maxByteCount) throws IOException {
    // The server has validated the header. A chunked body has none.
    String declaredLength = exchange.getRequestHeaders().get("Content-Length");
    if (declaredLength == null && !exchange.getRequestHeaders().contains("Transfer-Encoding")) {
      throw new HttpException(
          411,
          "INVALID_ARGUMENT",
          "the request has no body; send 'Content-Length: 0' for an empty one");
    }
    if (declaredLength == null) {
      return exchange.readBody(maxByteCount, this::reserveBodyBytes);
    }
    reserveBodyBytes((int) Math.min(Long.parseLong(declaredLength), maxByteCount));
    return exchange.readBody(maxByteCount, _ -> {});
  }

  private void reserveBodyBytes(int byteCount) {
    if (!bodyBudget.tryAcquire(byteCount)) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "too many large HTTP requests are in progress for the node's heap");
    }
    reservedByteCount += byteCount;
  }

  void sendJson(int statusCode, Object value) throws IOException {
    // A define with conflicts may have created other facts, so its response is never refused.
    if (statusCode != 409 && value instanceof Message message) {
      responseReservation.addBytes(message.getSerializedSize());
    }
    sendJson(exchange, statusCode, value);
  }

  static void sendJson(HttpExchange exchange, int statusCode, Object value) throws IOException {
    Writer body = exchange.openBody(statusCode, JSON_TYPE);
    ProtoJson.writeJson(value, body);
    body.append('\n').close();
  }

  @Override
  public void close() {
    bodyBudget.release(reservedByteCount);
    responseReservation.release();
  }
}
