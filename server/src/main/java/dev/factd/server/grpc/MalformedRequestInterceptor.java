package dev.factd.server.grpc;

import com.google.protobuf.Message;
import dev.factd.core.admission.Admission;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * Decodes requests with a {@link RequestDecoder}, and ends a call at a request that it refuses. By
 * itself gRPC logs a stack trace and answers UNKNOWN, which in this API means that a change may
 * have been applied.
 */
final class MalformedRequestInterceptor implements ServerInterceptor {
  /** Makes the refusals of {@code service}'s requests reach this interceptor. */
  static ServerServiceDefinition wrapService(BindableService service, Admission budget) {
    ServerServiceDefinition original = service.bindService();
    List<ServerMethodDefinition<?, ?>> methods =
        original.getMethods().stream()
            .<ServerMethodDefinition<?, ?>>map(method -> wrapMethod(method, budget))
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(original.getServiceDescriptor().getName())
            .setSchemaDescriptor(original.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder wrapped = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(wrapped::addMethod);
    return ServerInterceptors.intercept(wrapped.build(), new MalformedRequestInterceptor());
  }

  // ServerInterceptors.useInputStreamMessages would also copy every response twice.
  @SuppressWarnings("unchecked") // The interceptor passes only parsed requests to the handler.
  private static <Q, R> ServerMethodDefinition<Object, R> wrapMethod(
      ServerMethodDefinition<Q, R> definition, Admission budget) {
    MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
    var original = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(original.getMessagePrototype());
    RequestDecoder decoder = new RequestDecoder(prototype, budget);
    MethodDescriptor.Marshaller<Object> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(Object request) {
            return method.streamRequest((Q) request);
          }

          @Override
          public Object parse(InputStream stream) {
            return decoder.decodeRequest(stream);
          }
        };
    return ServerMethodDefinition.create(
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        (ServerCallHandler<Object, R>) definition.getServerCallHandler());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      @SuppressWarnings("unchecked") // A substitute has the type of the method's requests.
      public void onMessage(Q message) {
        if (isRefused) {
          return;
        }
        if (!(message instanceof RequestDecoder.Refusal refusal)) {
          super.onMessage(message);
        } else if (refusal.substitute() != null) {
          super.onMessage((Q) refusal.substitute());
        } else {
          isRefused = true;
          call.close(refusal.status(), new Metadata());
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
