package dev.factd.server.grpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.repair.worker.WorkRequests;
import dev.factd.protocol.WorkRequest;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * Discards the unknown fields of requests, and refuses a request that does not parse with
 * INVALID_ARGUMENT. By itself gRPC logs a stack trace and answers UNKNOWN, which in this API means
 * that a change may have been applied.
 */
final class MalformedRequestInterceptor implements ServerInterceptor {
  /** The parser allocates a buffer of this size for each stream. */
  private static final int STREAM_BUFFER_BYTES = 4096;

  /** Each result of such a request keeps all its bytes in memory. */
  private static final int MAX_FLAT_WORK_REQUEST_BYTES = 128 << 10;

  /** Makes the parse failures of {@code service}'s requests reach this interceptor. */
  static ServerServiceDefinition wrapService(BindableService service) {
    ServerServiceDefinition original = service.bindService();
    List<ServerMethodDefinition<?, ?>> methods =
        original.getMethods().stream()
            .<ServerMethodDefinition<?, ?>>map(MalformedRequestInterceptor::wrapMethod)
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(original.getServiceDescriptor().getName())
            .setSchemaDescriptor(original.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder wrapped = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(wrapped::addMethod);
    return ServerInterceptors.intercept(wrapped.build(), new MalformedRequestInterceptor());
  }

  static Status toStatus(InvalidProtocolBufferException cause) {
    return Status.INVALID_ARGUMENT.withDescription("malformed request: " + cause.getMessage());
  }

  // ServerInterceptors.useInputStreamMessages would also copy every response twice.
  @SuppressWarnings("unchecked") // The interceptor passes only parsed requests to the handler.
  private static <Q, R> ServerMethodDefinition<Object, R> wrapMethod(
      ServerMethodDefinition<Q, R> definition) {
    MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
    var original = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(original.getMessagePrototype());
    MessageDecoder<?> decoder = new MessageDecoder<>(prototype.getParserForType());
    MethodDescriptor.Marshaller<Object> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(Object request) {
            return method.streamRequest((Q) request);
          }

          @Override
          public Object parse(InputStream stream) {
            try {
              int length = stream instanceof KnownLength ? stream.available() : Integer.MAX_VALUE;
              if (prototype instanceof WorkRequest && length < MAX_FLAT_WORK_REQUEST_BYTES) {
                return WorkRequests.decode(readBytes(stream, length));
              }
              return length < STREAM_BUFFER_BYTES
                  ? decoder.decodeRequest(readBytes(stream, length))
                  : decoder.decodeRequest(stream);
            } catch (InvalidProtocolBufferException e) {
              return e;
            } catch (IOException e) {
              return new InvalidProtocolBufferException(e);
            }
          }
        };
    return ServerMethodDefinition.create(
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        (ServerCallHandler<Object, R>) definition.getServerCallHandler());
  }

  private static byte[] readBytes(InputStream stream, int length) throws IOException {
    byte[] bytes = new byte[length];
    ByteStreams.readFully(stream, bytes);
    return bytes;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q message) {
        if (isRefused) {
          return;
        }
        if (message instanceof InvalidProtocolBufferException cause) {
          isRefused = true;
          call.close(toStatus(cause), new Metadata());
        } else {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }
}
