package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.BackupGrpc;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends every call of the API, with unknown fields and boundary values, to a node process. */
class MutatedRequestTest {
  private static final int RECURSION_LIMIT = 100;
  private static final int UNKNOWN_FIELD_NUMBER = 999;
  private static final int ROUND_COUNT = 60;
  private static final List<String> STRINGS = List.of("a", "a", "b", "c", "{a}é", "\0", "");
  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -0.0,
          -1.0,
          1.0,
          100.0,
          100.1,
          Double.MIN_VALUE,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final List<Long> NUMBERS = List.of(0L, 1L, 1L, 1L, 2L, -1L, Long.MIN_VALUE);

  private final Random random = new Random(1);

  @Test
  void nodeKeepsRunningAndRestartsWithItsData(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=2");
        Channels channels = new Channels(cluster)) {
      LocalNode node = cluster.getProcesses().getNode(0);
      Channel channel = channels.getAll().getFirst();
      Put.Builder put = Put.newBuilder().setKey("stored").setValue(encodeNumber(1));
      WriteRequest write =
          WriteRequest.newBuilder()
              .addChanges(Change.newBuilder().setPut(put))
              .setUnknownFields(createNestedField(RECURSION_LIMIT))
              .build();
      assertThat(FactdGrpc.newBlockingStub(channel).write(write).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);

      List<MethodDescriptor<?, ?>> methods =
          Stream.of(FactdGrpc.getServiceDescriptor(), BackupGrpc.getServiceDescriptor())
              .flatMap(service -> service.getMethods().stream())
              .toList();
      for (int round = 0; round < ROUND_COUNT; round++) {
        List<CompletableFuture<Status>> calls = new ArrayList<>();
        for (MethodDescriptor<?, ?> method : methods) {
          calls.add(sendRequest(channel, method, createRequest(method, node)));
        }
        calls.forEach(CompletableFuture::join);
        cluster.assertNodesAreAlive();
      }

      cluster.getClient().put("last", encodeNumber(2));
      node.restart();
      cluster.waitUntilBalanced();
      assertThat(cluster.getClient().get("stored").getValue()).isEqualTo(encodeNumber(1));
      assertThat(cluster.getClient().get("last").getValue()).isEqualTo(encodeNumber(2));
    }
  }

  private Message createRequest(MethodDescriptor<?, ?> method, LocalNode node) {
    if (method.equals(FactdGrpc.getChangeMembershipMethod())) {
      // Another id or address would make the node connect to a process outside this test.
      return ChangeMembershipRequest.newBuilder()
          .setAdd(
              node.getNodeInfo().toBuilder()
                  .setZone("zone-" + random.nextInt())
                  .setUnknownFields(createNestedField(RECURSION_LIMIT - 1 - random.nextInt(3))))
          .build();
    }
    var marshaller = (MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller();
    return fillMessage(((Message) marshaller.getMessagePrototype()).newBuilderForType(), 0);
  }

  private Message fillMessage(Message.Builder builder, int depth) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          builder.addRepeatedField(field, drawValue(builder, field, depth));
        }
      } else if (field.getJavaType() == FieldDescriptor.JavaType.STRING || random.nextBoolean()) {
        builder.setField(field, drawValue(builder, field, depth));
      }
    }
    if (random.nextBoolean()) {
      builder.setUnknownFields(createNestedField(RECURSION_LIMIT - depth - random.nextInt(3)));
    }
    return builder.build();
  }

  private Object drawValue(Message.Builder parent, FieldDescriptor field, int depth) {
    String text = STRINGS.get(random.nextInt(STRINGS.size()));
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    return switch (field.getJavaType()) {
      case STRING -> text;
      case BYTE_STRING -> ByteString.copyFromUtf8(text);
      case INT -> Integer.valueOf((int) number);
      case LONG -> Long.valueOf(number);
      case BOOLEAN -> random.nextBoolean();
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
      case MESSAGE -> fillMessage(parent.newBuilderForField(field), depth + 1);
      case DOUBLE -> DOUBLES.get(random.nextInt(DOUBLES.size()));
      case FLOAT -> throw new IllegalArgumentException("no values for " + field);
    };
  }

  private static UnknownFieldSet createNestedField(int depth) {
    return depth == 0
        ? UnknownFieldSet.getDefaultInstance()
        : UnknownFieldSet.newBuilder()
            .addField(
                UNKNOWN_FIELD_NUMBER,
                UnknownFieldSet.Field.newBuilder().addGroup(createNestedField(depth - 1)).build())
            .build();
  }

  /** A lookup or a stream may wait for minutes, so those calls have a short deadline. */
  private static CompletableFuture<Status> sendRequest(
      Channel channel, MethodDescriptor<?, ?> method, Message request) {
    boolean mayWait =
        method.getType() == MethodDescriptor.MethodType.BIDI_STREAMING
            || request.getDescriptorForType().findFieldByName("wait_ms") != null;
    MethodDescriptor.Marshaller<Message> marshaller =
        ProtoUtils.marshaller(Empty.getDefaultInstance());
    ClientCall<Message, Message> call =
        channel.newCall(
            method.toBuilder(marshaller, marshaller).build(),
            CallOptions.DEFAULT.withDeadlineAfter(
                mayWait ? 50 : TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    CompletableFuture<Status> result = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            result.complete(status);
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    call.sendMessage(request);
    call.halfClose();
    return result;
  }
}
