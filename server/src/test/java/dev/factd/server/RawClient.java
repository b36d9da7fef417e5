package dev.factd.server;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.server.grpc.Errors;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.grpc.reflection.v1.ServiceResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sends any bytes to any gRPC method or HTTP route of node 0, with no retry. It learns the methods
 * and routes from the node, so that a test can require a case for each.
 */
final class RawClient implements AutoCloseable {
  static final String REFLECTION_METHOD =
      "grpc.reflection.v1.ServerReflection/ServerReflectionInfo";

  private static final MethodDescriptor.Marshaller<ByteString> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ByteString bytes) {
          return bytes.newInput();
        }

        @Override
        public ByteString parse(InputStream stream) {
          try {
            return ByteString.readFrom(stream);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  /** An open gRPC call. */
  record Call(
      ClientCall<ByteString, ByteString> call,
      BlockingQueue<ByteString> responses,
      CompletableFuture<Status> status) {}

  private final TestCluster cluster;
  private final String authorization;
  private final ManagedChannel channel;

  /** {@code tokenName} is ignored unless the cluster is secured. */
  RawClient(TestCluster cluster, String tokenName) throws IOException {
    this.cluster = cluster;
    boolean isSecured = cluster.getSslContext() != null;
    authorization = "Bearer " + (isSecured ? cluster.readToken(tokenName) : tokenName);
    ChannelCredentials credentials =
        isSecured
            ? TlsChannelCredentials.newBuilder()
                .trustManager(cluster.getCredential("ca.pem").toFile())
                .build()
            : InsecureChannelCredentials.create();
    channel =
        Grpc.newChannelBuilderForAddress("127.0.0.1", cluster.getClientPort(0), credentials)
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .disableRetry()
            .build();
  }

  /** Sends {@code requests}, and leaves the call open. */
  Call startCall(String method, CallOptions options, List<ByteString> requests) {
    Call call =
        new Call(
            channel.newCall(
                MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                    .setFullMethodName(method)
                    .build(),
                options.withDeadlineAfter(60, TimeUnit.SECONDS)),
            new LinkedBlockingQueue<>(),
            new CompletableFuture<>());
    Metadata headers = new Metadata();
    headers.put(Headers.AUTHORIZATION, authorization);
    call.call()
        .start(
            new ClientCall.Listener<>() {
              @Override
              public void onMessage(ByteString response) {
                call.responses().add(response);
              }

              @Override
              public void onClose(Status status, Metadata trailers) {
                call.status().complete(status);
              }
            },
            headers);
    call.call().request(Integer.MAX_VALUE);
    requests.forEach(call.call()::sendMessage);
    return call;
  }

  /** Sends {@code requests}, and waits for the end of the call. */
  Call runCall(String method, CallOptions options, List<ByteString> requests) {
    Call call = startCall(method, options, requests);
    call.call().halfClose();
    call.status().join();
    return call;
  }

  HttpRequest.Builder createRequest(String method, String target, String body) {
    return cluster.createRequest(0, method, target, body).header("Authorization", authorization);
  }

  HttpResponse<String> sendRequest(String method, String target, String body)
      throws IOException, InterruptedException {
    return cluster.sendRequest(createRequest(method, target, body));
  }

  /** Returns names such as "factd.v1.Factd/Get". */
  Set<String> listGrpcMethods() throws IOException {
    Set<String> methods = new TreeSet<>();
    for (ServiceResponse service :
        reflect(ServerReflectionRequest.newBuilder().setListServices(""))
            .getListServicesResponse()
            .getServiceList()) {
      FileDescriptorProto file =
          FileDescriptorProto.parseFrom(
              reflect(
                      ServerReflectionRequest.newBuilder()
                          .setFileContainingSymbol(service.getName()))
                  .getFileDescriptorResponse()
                  .getFileDescriptorProto(0));
      for (ServiceDescriptorProto type : file.getServiceList()) {
        String prefix = file.getPackage() + "." + type.getName() + "/";
        type.getMethodList().forEach(method -> methods.add(prefix + method.getName()));
      }
    }
    return methods;
  }

  private ServerReflectionResponse reflect(ServerReflectionRequest.Builder request)
      throws IOException {
    Call call =
        runCall(REFLECTION_METHOD, CallOptions.DEFAULT, List.of(request.build().toByteString()));
    return ServerReflectionResponse.parseFrom(call.responses().remove());
  }

  /** Returns names such as "GET /v1/facts/". */
  Set<String> listHttpRoutes() throws IOException, InterruptedException {
    Matcher paths =
        Pattern.compile("expected one of \\[(.*)]").matcher(sendRequest("GET", "/none", "").body());
    if (!paths.find()) {
      throw new IOException("the error of an unknown path lists no paths");
    }
    Set<String> routes = new TreeSet<>();
    for (String path : Splitter.on(", ").split(paths.group(1))) {
      String methods = sendRequest("OPTIONS", path, "").headers().firstValue("Allow").orElseThrow();
      Splitter.on(", ").split(methods).forEach(method -> routes.add(method + " " + path));
    }
    return routes;
  }

  /** Returns the first error of a write or key, or else the status of the call. */
  static Status findStatus(String method, Call call) throws InvalidProtocolBufferException {
    ByteString responses = ByteString.copyFrom(call.responses());
    Stream<ErrorDetail> errors =
        method.endsWith("/StreamWrites")
            ? WriteResponses.parseFrom(responses).getResponsesList().stream()
                .map(WriteResponse::getError)
            : method.contains("Lookup")
                ? LookupResponse.parseFrom(responses).getResultsList().stream()
                    .map(
                        result ->
                            ErrorDetail.newBuilder()
                                .setCode(result.getErrorCode())
                                .setMessage(result.getMessage())
                                .build())
                : Stream.empty();
    return errors
        .filter(error -> error.getCode() != ErrorCode.ERROR_CODE_UNSPECIFIED)
        .findFirst()
        .map(error -> Errors.toStatus(new RequestException(error)))
        .orElse(call.status().join());
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
