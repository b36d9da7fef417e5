package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.model.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Fills every request type with boundary values. No node may crash or leave a call unanswered. */
class MalformedRequestTest {
  private static final List<String> STRINGS =
      List.of(
          "", "a", "a", "b", "price", "price", "audit", "{}", "{a}", "\0", "é", "k".repeat(1_025));
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          0L,
          1L,
          1L,
          2L,
          3L,
          500L,
          -1L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void nodeSurvivesArbitraryRequests(@ForAll long seed) {
    Random random = new Random(seed);
    TestCluster context = new TestCluster(seed, 2);
    List<CompletableFuture<?>> responses = new ArrayList<>();
    AtomicInteger missingResultCount = new AtomicInteger();
    for (String key : List.of("a", "b")) {
      context.defineFact(key);
    }

    for (int step = 0; step < 60; step++) {
      NodeApi api = context.cluster.getNode(random.nextInt(3)).getApi();
      responses.add(api.write(fillMessage(WriteRequest.newBuilder(), random).build()));
      responses.add(api.getEvidence(fillMessage(GetRequest.newBuilder(), random).build()));
      responses.add(api.define(fillMessage(DefineRequest.newBuilder(), random).build()));
      responses.add(api.explain(fillMessage(ExplainRequest.newBuilder(), random).build()));
      responses.add(api.scanFacts(fillMessage(ScanFactsRequest.newBuilder(), random).build()));
      responses.add(
          api.scanEvidence(fillMessage(ScanEvidenceRequest.newBuilder(), random).build()));
      responses.add(api.subscribe(fillMessage(SubscribeRequest.newBuilder(), random).build()));
      UnsubscribeRequest unsubscribe = fillMessage(UnsubscribeRequest.newBuilder(), random).build();
      if (!unsubscribe.getName().equals("audit")) {
        responses.add(api.unsubscribe(unsubscribe));
      }
      LookupRequest lookup = fillMessage(LookupRequest.newBuilder(), random).build();
      // A wait_ms above the limit may be shortened to the limit, which is longer than this test.
      boolean isResultDue = Integer.toUnsignedLong(lookup.getWaitMs()) <= 500;
      missingResultCount.addAndGet(isResultDue ? lookup.getKeysCount() : 0);
      api.lookup(
          lookup,
          context.cluster.getNode(api.getNodeId()).getConnectionLoop(),
          Cancellation.NONE,
          response -> missingResultCount.addAndGet(isResultDue ? -response.getResultsCount() : 0));
      fuzzWorkStream(context, api, random);
      fuzzConsumeStream(api, random);
      context.runFor(random.nextInt(20));
    }

    context.waitUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    context.waitUntil(() -> missingResultCount.get() == 0);
    assertThat(responses)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .allSatisfy(
            response -> assertThat(response.exceptionNow()).isInstanceOf(RequestException.class));
    context.putEvidence("rate", 7);
    assertThat(context.getEvidence("rate").getValue()).isEqualTo(Values.encodeValue(7));
  }

  /** Answers real leases with arbitrary results and reads, so that they pass the token check. */
  private static void fuzzWorkStream(TestCluster context, NodeApi api, Random random) {
    List<LeaseBatch> batches = new ArrayList<>();
    Session<WorkRequest> session =
        api.openWorkSession(createSink(response -> batches.addAll(response.getLeasesList())));
    session.receiveRequest(
        random.nextBoolean()
            ? context.createWorkerSettings().createHelloRequest()
            : fillMessage(WorkRequest.newBuilder(), random).build());
    for (int round = 0; round < 3; round++) {
      context.runFor(4);
      WorkRequest.Builder request = fillMessage(WorkRequest.newBuilder(), random).clearHello();
      for (LeaseBatch batch : batches) {
        if (random.nextBoolean()) {
          request.clearReads().clearResults();
        }
        for (Lease lease : batch.getLeasesList()) {
          Result.Builder result =
              fillMessage(Result.newBuilder(), random).setCounter(lease.getCounter());
          if (random.nextInt(4) > 0) {
            result.setFactId(lease.getFactId());
          }
          if (random.nextBoolean()) {
            request
                .addResultsBuilder()
                .setShard(batch.getShard())
                .setTerm(batch.getTerm())
                .addResults(result);
          }
          for (int count = random.nextInt(3); count > 0; count--) {
            fillMessage(request.addReadsBuilder(), random)
                .setShard(batch.getShard())
                .setTerm(batch.getTerm())
                .setCounter(lease.getCounter());
          }
        }
      }
      session.receiveRequest(request.build());
    }
    session.close();
  }

  private static void fuzzConsumeStream(NodeApi api, Random random) {
    Session<ConsumeRequest> session = api.openConsumeSession(createSink(response -> {}));
    session.receiveRequest(fillMessage(ConsumeRequest.newBuilder(), random).build());
    session.receiveRequest(fillMessage(ConsumeRequest.newBuilder(), random).clearHello().build());
    if (random.nextBoolean()) {
      session.close();
    }
  }

  private static <R> Session.Sink<R> createSink(Consumer<R> onResponse) {
    return new Session.Sink<>() {
      @Override
      public void sendResponse(R response) {
        onResponse.accept(response);
      }

      @Override
      public void fail(RequestException error) {
        assertThat(error.getMessage()).isNotBlank();
      }
    };
  }

  private static <B extends Message.Builder> B fillMessage(B builder, Random random) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          builder.addRepeatedField(field, drawValue(builder, field, random));
        }
      } else if (random.nextInt(4) >= (field.getRealContainingOneof() == null ? 1 : 3)) {
        builder.setField(field, drawValue(builder, field, random));
      }
    }
    return builder;
  }

  private static Object drawValue(Message.Builder parent, FieldDescriptor field, Random random) {
    String text = STRINGS.get(random.nextInt(STRINGS.size()));
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    return switch (field.getJavaType()) {
      case STRING -> text;
      case BYTE_STRING -> ByteString.copyFromUtf8(text);
      case INT -> Integer.valueOf((int) number);
      case LONG -> Long.valueOf(number);
      case BOOLEAN -> random.nextBoolean();
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
      case MESSAGE -> fillMessage(parent.newBuilderForField(field), random).build();
      case DOUBLE -> Double.valueOf(random.nextInt(4) == 0 ? Double.NaN : (double) number);
      case FLOAT -> throw new IllegalArgumentException("no values for " + field);
    };
  }
}
