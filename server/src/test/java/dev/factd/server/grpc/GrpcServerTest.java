package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.factd.core.api.EncodedResponse;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests streaming, flow control and error mapping against scripted handlers. */
final class GrpcServerTest {
  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[1 << 20]);

  private final CompletableFuture<Session.Sink<WorkResponse>> workSink = new CompletableFuture<>();
  private final CompletableFuture<Boolean> isSessionClosed = new CompletableFuture<>();
  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile Function<WriteRequest, CompletableFuture<WriteResponse>> writeHandler;
  private volatile Consumer<WorkRequest> workHandler = _ -> {};
  private volatile ByteString lookupValue = ByteString.EMPTY;
  private volatile Authorizer.Grant grant = () -> {};
  private volatile boolean rejectsToken;
  private volatile long clusterUid;
  private volatile long recoveryEpoch;
  private volatile long restoreRevision;
  private final Closer resources = Closer.create();
  private final Queue<ClientCall<?, ?>> startedCalls = new ConcurrentLinkedQueue<>();
  private volatile long headroomBytes = Long.MAX_VALUE;
  private final BufferLimits bufferLimits = new BufferLimits(() -> headroomBytes);
  private NodeApi node;
  private GrpcServer server;
  private ManagedChannel channel;
  private FactdGrpc.FactdBlockingV2Stub stub;

  /**
   * Lets the test drain its calls at its end. gRPC keeps the unread responses of a call whose
   * connection has closed, even after a cancellation or the channel's shutdown.
   */
  private final class CallRecorder implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      ClientCall<Q, R> call = next.newCall(method, options);
      startedCalls.add(call);
      return call;
    }
  }

  @BeforeEach
  @SuppressWarnings("unchecked") // The casts follow the signatures of NodeApi.
  void startServer() throws IOException {
    node =
        Reflection.newProxy(
            NodeApi.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getNodeId" -> 2;
                  case "getRestoreRevision" -> restoreRevision;
                  case "write" -> writeHandler.apply((WriteRequest) arguments[0]);
                  case "openWorkSession" -> openSession((Session.Sink<WorkResponse>) arguments[0]);
                  case "lookup" -> {
                    answerInReverse(
                        (LookupRequest) arguments[0],
                        (Executor) arguments[1],
                        (Consumer<LookupResponse>) arguments[3]);
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    startNode(2, Topology.getDefaultInstance());
  }

  /** Starts a server and connects {@link #channel} to it. */
  private void startNode(int nodeId, Topology topology) throws IOException {
    server =
        new GrpcServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            resources.register(new EventLoops()),
            node,
            () -> clusterUid,
            () -> TermHistory.createWithoutTerms(recoveryEpoch, recoveryEpoch),
            (_, _) -> {
              if (rejectsToken) {
                throw new AccessDeniedException(false, "unknown token");
              }
              return () -> grant.checkNotRevoked();
            },
            new RelayInterceptor(
                nodeId,
                () -> CompletableFuture.completedFuture(topology),
                null,
                _ -> false,
                bufferLimits),
            bufferLimits,
            null);
    resources.register(server).start();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .intercept(new CallRecorder())
            .build();
    resources.register(channel::shutdownNow);
    stub = FactdGrpc.newBlockingV2Stub(channel);
  }

  /** Returns a channel whose calls a second server relays to the first. */
  private Channel startRelay() throws IOException {
    startNode(0, Topology.newBuilder().addNodes(describeLastServer(2)).build());
    return createRelayChannel(2);
  }

  private NodeInfo.Builder describeLastServer(int nodeId) {
    return NodeInfo.newBuilder().setId(nodeId).setClientAddress("127.0.0.1:" + server.getPort());
  }

  private Channel createRelayChannel(int targetId) {
    Metadata headers = new Metadata();
    headers.put(Headers.NODE_ID, Integer.toString(targetId));
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  @AfterEach
  void stopServer() throws IOException {
    startedCalls.forEach(call -> call.request(Integer.MAX_VALUE));
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({
    "ERROR_CODE_INVALID_ARGUMENT, INVALID_ARGUMENT",
    "ERROR_CODE_NOT_FOUND, NOT_FOUND",
    "ERROR_CODE_FAILED_PRECONDITION, FAILED_PRECONDITION",
    "ERROR_CODE_UNAVAILABLE, UNAVAILABLE",
    "ERROR_CODE_OVERLOADED, RESOURCE_EXHAUSTED",
    "ERROR_CODE_OUTCOME_UNKNOWN, UNKNOWN"
  })
  void mapsErrorCodesEvenWithALongMessage(ErrorCode code, Status.Code expectedCode) {
    writeHandler =
        _ ->
            CompletableFuture.failedFuture(
                new RequestException(code, "cause " + "€".repeat(9_000)));
    assertThatThrownBy(() -> stub.write(WriteRequest.getDefaultInstance()))
        .hasMessageStartingWith(expectedCode + ": cause €");
  }

  @Test
  void returnsTheResultsOfAUnaryLookupInRequestOrder() throws Exception {
    assertThat(stub.lookup(createLookup(40, 3)).getResultsList())
        .extracting(LookupResult::getId)
        .containsExactly(40L, 41L, 42L);
    assertThat(stub.lookup(createLookup(0, 0)).getResultsList()).isEmpty();
  }

  @Test
  void refusesALookupPastTheLimits() {
    assertThatThrownBy(() -> stub.lookup(createLookup(0, Limits.MAX_BATCH_COUNT + 1)))
        .hasMessageStartingWith("INVALID_ARGUMENT: the lookup has 16385 keys");
    lookupValue = LARGE_VALUE;
    assertThatThrownBy(() -> stub.lookup(createLookup(0, 65)))
        .hasMessageStartingWith("INVALID_ARGUMENT: the results exceed");
  }

  @Test
  void answersEveryStreamedWriteAfterTheClientsLastRequest() throws Exception {
    CompletableFuture<WriteResponse> delayed = new CompletableFuture<>();
    writeHandler =
        request ->
            request.getId().getSequence() == 1
                ? delayed
                : CompletableFuture.failedFuture(
                    new RequestException(ErrorCode.ERROR_CODE_OVERLOADED, "full"));
    var call = stub.streamWrites();
    call.write(
        WriteRequests.newBuilder().addRequests(createWrite(1)).addRequests(createWrite(2)).build());
    call.halfClose();
    WriteResponse refused = call.read().getResponses(0);
    assertThat(refused.getSequence()).isEqualTo(2);
    assertThat(refused.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
    delayed.complete(WriteResponse.newBuilder().setRevision(9).build());
    assertThat(call.read().getResponsesList())
        .containsExactly(
            WriteResponse.newBuilder().setRevision(9).setSequence(1).setNodeId(2).build());
    assertThat(call.read()).isNull();
  }

  @Test
  void reportsAnUnknownOutcomeIfATokenIsRevokedDuringAWrite() throws Exception {
    writeHandler =
        _ -> {
          grant =
              () -> {
                throw new AccessDeniedException(false, "the token has been revoked");
              };
          return new CompletableFuture<>();
        };
    var call = stub.streamWrites();
    call.write(WriteRequests.newBuilder().addRequests(createWrite(1)).build());
    assertThatThrownBy(call::read).hasMessage("UNKNOWN: the token has been revoked");
    assertThatThrownBy(stub.streamWrites()::read).hasMessageStartingWith("UNAUTHENTICATED");
  }

  @Test
  void refusesAStreamPastTheLimitOfItsConnectionUntilAnotherEnds() throws Exception {
    // Calls start in order only on an established connection.
    stub.lookup(createLookup(0, 1));
    var calls = Stream.generate(stub::streamLookups).limit(StreamLimiter.MAX_STREAM_COUNT).toList();

    assertThatThrownBy(stub.streamLookups()::read)
        .hasMessageStartingWith("RESOURCE_EXHAUSTED")
        .hasMessageContaining("4096 open streams");
    assertThat(stub.lookup(createLookup(0, 1)).getResultsList()).hasSize(1);

    calls.getFirst().cancel("unused", null);
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .until(
            () -> {
              var further = stub.streamLookups();
              return further.write(createLookup(0, 1)) && further.read().getResultsCount() == 1;
            });
  }

  @Test
  void mergesResponsesThatAreQueuedTogether() throws Exception {
    workHandler =
        _ -> IntStream.range(0, 100).forEach(index -> sendLease(0, index, ByteString.EMPTY));
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    assertThat(call.read().getLeasesList()).hasSize(100);
  }

  @Test
  void keepsTheOrderOfEachSendingThreadInBoundedMessages() throws Exception {
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    ByteString parameters = LARGE_VALUE.substring(0, 1_000);
    int threadCount = 4;
    int leaseCount = 5_000;
    for (int shard : IntStream.range(0, threadCount).toArray()) {
      Thread.ofPlatform()
          .start(
              () ->
                  IntStream.range(0, leaseCount)
                      .forEach(index -> sendLease(shard, index, parameters)));
    }
    long[] expectedCounters = new long[threadCount];
    for (int receivedCount = 0; receivedCount < threadCount * leaseCount; ) {
      WorkResponse response = call.read();
      assertThat(response.getSerializedSize()).isLessThanOrEqualTo(ResponseStream.MAX_MERGED_BYTES);
      for (LeaseBatch batch : response.getLeasesList()) {
        assertThat(batch.getLeases(0).getCounter()).isEqualTo(expectedCounters[batch.getShard()]++);
        receivedCount++;
      }
    }
  }

  @Test
  void stopsReadingRequestsWhileTheClientDoesNotRead() throws Exception {
    lookupValue = LARGE_VALUE;
    var call = stub.streamLookups();
    call.write(createLookup(0, 50));
    assertThat(call.hasNext()).isTrue();
    call.write(createLookup(50, 1));
    call.write(createLookup(51, 1));
    call.halfClose();
    // One read was already pending when the responses backed up.
    await()
        .atMost(Duration.ofSeconds(30))
        .during(Duration.ofMillis(500))
        .until(() -> lookupCount.get() == 2);
    List<Long> ids = new ArrayList<>();
    for (LookupResponse response; (response = call.read()) != null; ) {
      response.getResultsList().forEach(result -> ids.add(result.getId()));
    }
    assertThat(ids).hasSize(52).doesNotHaveDuplicates();
  }

  @Test
  void closesAConnectionWhoseStreamsBufferTooManyUnreadRequests() throws Exception {
    lookupValue = LARGE_VALUE;
    ManagedChannel slowChannel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
            .usePlaintext()
            .flowControlWindow(1 << 16)
            .intercept(new CallRecorder())
            .build();
    resources.register(slowChannel::shutdownNow);
    LookupRequest largeRequest = LookupRequest.newBuilder().addKeys("k".repeat(7 << 20)).build();
    // gRPC does not close a call that has unread responses, so the test watches the connection.
    FactdGrpc.newBlockingV2Stub(slowChannel).lookup(createLookup(0, 0));
    CompletableFuture<Void> disconnection = new CompletableFuture<>();
    slowChannel.notifyWhenStateChanged(ConnectivityState.READY, () -> disconnection.complete(null));
    for (long sentBytes = 0;
        sentBytes < WindowLimiter.MAX_UNREAD_BYTES * 2 && !disconnection.isDone(); ) {
      // The call requests no message, so the node stops reading after its second request.
      var call = slowChannel.newCall(FactdGrpc.getStreamLookupsMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      int expectedCount = lookupCount.get() + 1;
      call.sendMessage(createLookup(0, 4));
      await()
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofMillis(5))
          .until(() -> lookupCount.get() >= expectedCount || disconnection.isDone());
      call.sendMessage(createLookup(4, 1));
      call.sendMessage(largeRequest);
      sentBytes += largeRequest.getSerializedSize();
    }

    assertThat(disconnection).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void refusesLargeWritesWhileTooManyHaveArrivedInPart() throws Exception {
    AtomicInteger writeCount = new AtomicInteger();
    writeHandler =
        _ -> {
          writeCount.incrementAndGet();
          return CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
        };
    WriteRequest.Builder request = WriteRequest.newBuilder();
    for (int count = 0; count < 24; count++) {
      request.addChangesBuilder().getPutBuilder().setValue(LARGE_VALUE);
    }
    CompletableFuture<Void> gate = blockConnectionThread();
    List<ListenableFuture<WriteResponse>> writes =
        Stream.generate(() -> FactdGrpc.newFutureStub(channel).write(request.build()))
            .limit(8)
            .toList();
    gate.complete(null);

    List<WriteResponse> responses = Futures.successfulAsList(writes).get();

    assertThat(responses).containsNull();
    assertThat(responses.stream().filter(Objects::nonNull)).hasSize(writeCount.get()).isNotEmpty();
    assertThatThrownBy(() -> writes.get(responses.indexOf(null)).get())
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    stub.write(request.build());
  }

  @Test
  void refusesLargeStreamedWritesWhileTooManyHaveArrivedInPart() throws Exception {
    writeHandler = _ -> CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
    WriteRequest.Builder request = createWrite(1).toBuilder();
    request.addChangesBuilder().setInvalidateFact("quote");
    for (int count = 0; count < 24; count++) {
      request.addChangesBuilder().getPutBuilder().setValue(LARGE_VALUE);
    }
    CompletableFuture<Void> gate = blockConnectionThread();
    var calls = Stream.generate(stub::streamWrites).limit(4).toList();
    for (var call : calls) {
      call.write(WriteRequests.newBuilder().addRequests(request).build());
      call.halfClose();
    }
    gate.complete(null);

    List<Status.Code> codes = new ArrayList<>();
    for (var call : calls) {
      try {
        assertThat(call.read().getResponses(0).hasError()).isFalse();
      } catch (StatusException e) {
        codes.add(e.getStatus().getCode());
      }
    }

    assertThat(codes).containsOnly(Status.Code.RESOURCE_EXHAUSTED).hasSizeLessThan(calls.size());
  }

  @Test
  void workersKeepTheirStreamsWhileTooManyMessagesHaveArrivedInPart() throws Exception {
    headroomBytes = 36 << 20;
    writeHandler = _ -> CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
    CompletableFuture<Void> gate = blockConnectionThread();
    Semaphore arrivals = new Semaphore(0);
    workHandler = _ -> arrivals.release();
    WorkRequest.Builder message = WorkRequest.newBuilder();
    for (int count = 0; count < 3; count++) {
      message.addResultsBuilder().addResultsBuilder().setValue(LARGE_VALUE);
    }
    int workerCount = 6;
    for (int count = 0; count < workerCount; count++) {
      var _ = FactdGrpc.newFutureStub(channel).write(createLargeWrite(4 << 20));
      var call = channel.newCall(FactdGrpc.getWorkMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(message.build());
    }

    gate.complete(null);

    assertThat(arrivals.tryAcquire(workerCount, 20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void interruptsOnlyTheWorkersWhoseIncompleteMessagesExceedTheFreeMemory() throws Exception {
    headroomBytes = 20 << 20;
    CompletableFuture<Void> gate = blockConnectionThread();
    Queue<Boolean> interruptionFlags = new ConcurrentLinkedQueue<>();
    workHandler = request -> interruptionFlags.add(request.getIsInterrupted());
    int workerCount = 12;
    for (int count = 0; count < workerCount; count++) {
      openWorkStream(channel, new CompletableFuture<>()).sendMessage(createResult(3 << 20));
    }

    gate.complete(null);

    await().atMost(Duration.ofSeconds(60)).until(() -> interruptionFlags.size() >= workerCount);
    assertThat(interruptionFlags).hasSize(workerCount).contains(true, false);
  }

  /** The relay resets a stream with many small messages, and refuses a large message. */
  @ParameterizedTest
  @CsvSource({"60000, 100, RST_STREAM", "4000000, 1, unanswered relayed requests"})
  void relayTellsTheTargetThatItHasInterruptedAWorker(
      int valueBytes, int messageCount, String expectedMessage) throws Exception {
    Channel relayChannel = startRelay();
    Semaphore arrivals = new Semaphore(0);
    CompletableFuture<Void> interruption = new CompletableFuture<>();
    workHandler =
        request -> {
          arrivals.release();
          if (request.getIsInterrupted()) {
            interruption.complete(null);
          }
        };
    CompletableFuture<Status> end = new CompletableFuture<>();
    var calls = Stream.generate(() -> openWorkStream(relayChannel, end)).limit(16).toList();
    calls.forEach(call -> call.sendMessage(WorkRequest.getDefaultInstance()));
    arrivals.acquire(calls.size());
    headroomBytes = 0;
    CompletableFuture<Void> resumption = stallRelayTarget();
    try {
      for (var call : calls) {
        for (int count = 0; count < messageCount; count++) {
          call.sendMessage(createResult(valueBytes));
        }
        await().atMost(Duration.ofSeconds(60)).until(() -> call.isReady() || end.isDone());
      }

      assertThat(end.get(60, TimeUnit.SECONDS).getDescription()).contains(expectedMessage);
    } finally {
      // The target shares this limit, and must not be the node that interrupts a stream.
      headroomBytes = Long.MAX_VALUE;
      resumption.complete(null);
    }
    assertThat(interruption).succeedsWithin(Duration.ofSeconds(60));
  }

  private static ClientCall<WorkRequest, WorkResponse> openWorkStream(
      Channel target, CompletableFuture<Status> end) {
    var call = target.newCall(FactdGrpc.getWorkMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            end.complete(status);
          }
        },
        new Metadata());
    return call;
  }

  private static WorkRequest createResult(int valueBytes) {
    WorkRequest.Builder message = WorkRequest.newBuilder();
    message
        .addResultsBuilder()
        .addResultsBuilder()
        .setValue(ByteString.copyFrom(new byte[valueBytes]));
    return message.build();
  }

  @Test
  void relayEndsStreamsWhoseMessagesWaitForAStalledTarget() throws Exception {
    FactdGrpc.FactdStub relayed = FactdGrpc.newStub(startRelay());
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Semaphore arrivals = new Semaphore(0);
    writeHandler =
        _ -> {
          arrivals.release();
          return new CompletableFuture<>();
        };
    // The relay reads the next message of each of these streams.
    var streams = Stream.generate(() -> openWriteStream(relayed, failure)).limit(24).toList();
    streams.forEach(
        requests ->
            requests.onNext(WriteRequests.newBuilder().addRequests(createWrite(1)).build()));
    arrivals.acquire(streams.size());
    CompletableFuture<Void> resumption = stallRelayTarget();
    WriteRequests message =
        WriteRequests.newBuilder().addRequests(createLargeWrite(4 << 20)).build();
    try {
      // One at a time, so that few messages are incomplete at once.
      for (var requests : streams) {
        requests.onNext(message);
        await().atMost(Duration.ofSeconds(60)).until(() -> requests.isReady() || failure.isDone());
      }

      assertThat(failure.get(60, TimeUnit.SECONDS))
          .hasMessageContainingAll("RESOURCE_EXHAUSTED", "unanswered relayed requests");
    } finally {
      resumption.complete(null);
    }
  }

  @Test
  void relayEndsStreamsWhoseUnreadRequestsExceedTheMemory() throws Exception {
    headroomBytes = 0;
    FactdGrpc.FactdStub relayed = FactdGrpc.newStub(startRelay());
    CompletableFuture<Void> resumption = stallRelayTarget();
    // Neither a limit of incomplete messages nor one of relayed messages applies to this size.
    WriteRequests message =
        WriteRequests.newBuilder().addRequests(createLargeWrite(60_000)).build();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try {
      for (int streamIndex = 0; streamIndex < 10; streamIndex++) {
        var requests = openWriteStream(relayed, failure);
        for (int count = 0; count < 100; count++) {
          requests.onNext(message);
        }
      }

      assertThat(failure.get(60, TimeUnit.SECONDS))
          .hasMessageContainingAll("RESOURCE_EXHAUSTED", "RST_STREAM");
    } finally {
      resumption.complete(null);
    }
    writeHandler = _ -> CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
    FactdGrpc.newBlockingV2Stub(createRelayChannel(2)).write(createWrite(1));
  }

  /** Blocks the I/O thread of node 2 until the result is completed. */
  private CompletableFuture<Void> stallRelayTarget() throws Exception {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    writeHandler =
        _ -> {
          pause.complete(null);
          resumption.join();
          return CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
        };
    var _ = FactdGrpc.newFutureStub(createRelayChannel(2)).write(WriteRequest.getDefaultInstance());
    pause.get();
    return resumption;
  }

  private static CallStreamObserver<WriteRequests> openWriteStream(
      FactdGrpc.FactdStub asyncStub, CompletableFuture<Throwable> failure) {
    return (CallStreamObserver<WriteRequests>)
        asyncStub.streamWrites(
            new StreamObserver<>() {
              @Override
              public void onNext(WriteResponses responses) {}

              @Override
              public void onError(Throwable error) {
                failure.complete(error);
              }

              @Override
              public void onCompleted() {}
            });
  }

  /** Calls that start before the result is completed are interleaved. */
  private CompletableFuture<Void> blockConnectionThread() throws Exception {
    CompletableFuture<Void> isBlocked = new CompletableFuture<>();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    workHandler =
        _ -> {
          isBlocked.complete(null);
          gate.join();
        };
    stub.work().write(WorkRequest.getDefaultInstance());
    isBlocked.join();
    return gate;
  }

  @Test
  void refusesKeysAndKeepsTheStreamAfterABurstOfLargeValues() throws Exception {
    lookupValue = LARGE_VALUE;
    var call = stub.streamLookups();
    call.write(createLookup(0, 1_000));
    call.halfClose();
    List<ErrorCode> codes = new ArrayList<>();
    for (LookupResponse response; (response = call.read()) != null; ) {
      response.getResultsList().forEach(result -> codes.add(result.getErrorCode()));
    }
    assertThat(codes)
        .hasSize(1_000)
        .containsOnly(ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.ERROR_CODE_OVERLOADED);
  }

  @Test
  void endsAStreamWhoseUnreadResponsesExceedTheBound() throws Exception {
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    for (long index = 0;
        index < 2 * ResponseStream.MAX_UNSENT_BYTES / LARGE_VALUE.size();
        index++) {
      sendLease(0, index, LARGE_VALUE);
    }
    assertThat(isSessionClosed.join()).isTrue();
    assertThatThrownBy(() -> readAll(call)).hasMessageStartingWith("RESOURCE_EXHAUSTED");
  }

  @Test
  void workStreamHasNoRoomButReadsRequestsWhileItsClientDoesNotRead() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    workHandler = _ -> requestCount.incrementAndGet();
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    for (int index = 0; index < 32; index++) {
      sendLease(0, index, LARGE_VALUE);
    }
    for (int count = 0; count < 5; count++) {
      call.write(WorkRequest.getDefaultInstance());
    }
    await().atMost(Duration.ofSeconds(30)).until(() -> requestCount.get() == 6);
    assertThat(workSink.join().hasCapacity()).isFalse();

    for (int index = 0; index < 32; index++) {
      call.read();
    }

    assertThat(workSink.join().hasCapacity()).isTrue();
  }

  @Test
  void encodedAndPlainResponsesKeepTheirOrder() throws Exception {
    List<LeaseBatch> batches =
        IntStream.range(0, 6)
            .mapToObj(shard -> LeaseBatch.newBuilder().setShard(shard).build())
            .toList();
    // The stream's own loop sends them, so all are queued before its flush.
    workHandler =
        _ -> {
          for (LeaseBatch batch : batches) {
            if (batch.getShard() % 3 == 0) {
              workSink.join().sendResponse(WorkResponse.newBuilder().addLeases(batch).build());
            } else {
              EncodedResponse<WorkResponse> response =
                  EncodedResponse.of(
                      WorkResponse.getDefaultInstance(),
                      WorkResponse.LEASES_FIELD_NUMBER,
                      batch.toByteArray());
              workSink.join().sendEncodedResponse(response, 0);
            }
          }
        };
    var call = stub.work();

    call.write(WorkRequest.getDefaultInstance());

    assertThat(call.read().getLeasesList()).isEqualTo(batches.subList(0, 3));
    assertThat(call.read().getLeasesList()).isEqualTo(batches.subList(3, 6));
  }

  @Test
  void refusesLookupsWhileOtherStreamsExhaustTheBudget() throws Exception {
    int keyCount = 48;
    lookupValue = LARGE_VALUE;
    LookupRequest request =
        LookupRequest.newBuilder().addAllKeys(Collections.nCopies(keyCount, "quote")).build();
    List<BlockingClientCall<LookupRequest, LookupResponse>> calls = new ArrayList<>();
    while ((long) calls.size() * keyCount * LARGE_VALUE.size()
        < ResponseBudget.MAX_BYTES + (1 << 28)) {
      calls.add(stub.streamLookups());
      calls.getLast().write(request);
      calls.getLast().halfClose();
      // The responses of the unary call are queued on the connection's loop after the stream's.
      stub.lookup(LookupRequest.newBuilder().addKeys("quote").build());
    }

    assertThat(countRefusals(calls.getLast())).isPositive();
    for (var call : calls.subList(0, calls.size() - 1)) {
      countRefusals(call);
    }
    var laterCall = stub.streamLookups();
    laterCall.write(request);
    laterCall.halfClose();
    assertThat(countRefusals(laterCall)).isZero();
  }

  @Test
  void refusesLargeUnaryResponsesWhileUnreadOnesExhaustTheBudget() throws Exception {
    int keyCount = 48;
    lookupValue = LARGE_VALUE;
    LookupRequest request = createLookup(0, keyCount);
    // These calls request no message, so flow control keeps their responses on the node.
    List<ClientCall<LookupRequest, LookupResponse>> calls = new ArrayList<>();
    while ((long) calls.size() * keyCount * LARGE_VALUE.size() < ResponseBudget.MAX_BYTES / 2) {
      calls.add(channel.newCall(FactdGrpc.getLookupMethod(), CallOptions.DEFAULT));
      calls.getLast().start(new ClientCall.Listener<>() {}, new Metadata());
      calls.getLast().sendMessage(request);
      calls.getLast().halfClose();
      await().atMost(Duration.ofSeconds(30)).until(() -> lookupCount.get() == calls.size());
    }

    assertThatThrownBy(() -> stub.lookup(request)).hasMessageStartingWith("RESOURCE_EXHAUSTED");
    calls.forEach(call -> call.cancel("test", null));
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .until(() -> stub.lookup(request).getResultsCount() == keyCount);
  }

  private static long countRefusals(BlockingClientCall<?, LookupResponse> call) throws Exception {
    long refusalCount = 0;
    for (LookupResponse response; (response = call.read()) != null; ) {
      refusalCount +=
          response.getResultsList().stream()
              .filter(result -> result.getErrorCode() == ErrorCode.ERROR_CODE_OVERLOADED)
              .count();
    }
    return refusalCount;
  }

  @Test
  void closesTheSessionWhenTheClientCancels() throws Exception {
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    workSink.join();
    call.cancel("test", null);
    assertThat(isSessionClosed.join()).isTrue();
  }

  @Test
  void relayRefusesACallThatNeedsNoToken() throws Exception {
    var health = HealthGrpc.newBlockingV2Stub(startRelay());
    assertThatThrownBy(() -> health.watch(HealthCheckRequest.getDefaultInstance()).read())
        .hasMessageStartingWith("INVALID_ARGUMENT: a health check");
  }

  @Test
  void relayRefusesASecondRequestOfAUnaryCall() throws Exception {
    ClientCall<LookupRequest, LookupResponse> call =
        startRelay()
            .newCall(
                FactdGrpc.getLookupMethod().toBuilder()
                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                    .build(),
                CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(30)));
    CompletableFuture<Status> closeStatus = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            closeStatus.complete(status);
          }
        },
        new Metadata());
    call.sendMessage(createLookup(0, 1));
    call.sendMessage(createLookup(0, 1));
    // The relay has no flow control for such a call, so it relies on this check of gRPC.
    assertThat(closeStatus.join().getCode()).isEqualTo(Status.Code.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheSessionAfterAMalformedRequest(boolean isRelayed) throws Exception {
    MethodDescriptor.Marshaller<BytesValue> marshaller =
        ProtoUtils.marshaller(BytesValue.getDefaultInstance());
    var call =
        ClientCalls.blockingBidiStreamingCall(
            isRelayed ? startRelay() : channel,
            FactdGrpc.getWorkMethod().toBuilder(marshaller, marshaller).build(),
            CallOptions.DEFAULT);
    await().until(workSink::isDone);
    // Field 1 of a WorkRequest is a message, and this one is truncated.
    call.write(BytesValue.of(ByteString.copyFrom(new byte[] {0x0a, 0x7f})));
    assertThat(isSessionClosed).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
    assertThatThrownBy(() -> readAll(call))
        .hasMessageStartingWith(
            "INVALID_ARGUMENT: " + (isRelayed ? "relayed to node 2: " : "") + "malformed request");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamHasOneRecoveryEpoch(boolean isRelayed) throws Exception {
    recoveryEpoch = 7;
    AtomicReference<Metadata> headers = new AtomicReference<>();
    AtomicReference<Metadata> trailers = new AtomicReference<>();
    var call =
        FactdGrpc.newBlockingV2Stub(isRelayed ? startRelay() : channel)
            .withInterceptors(MetadataUtils.newCaptureMetadataInterceptor(headers, trailers))
            .work();
    await().until(workSink::isDone);
    workSink.join().sendResponse(WorkResponse.getDefaultInstance());
    call.read();
    assertThat(headers.get().getAll(Headers.RECOVERY_EPOCH)).containsExactly("7");

    recoveryEpoch = 8;
    workSink.join().sendResponse(WorkResponse.getDefaultInstance());

    assertThatThrownBy(call::read).hasMessageContainingAll("UNAVAILABLE", "new recovery epoch");
    assertThat(trailers.get().getAll(Headers.RECOVERY_EPOCH)).containsExactly("8");
    assertThat(isSessionClosed).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
  }

  @ParameterizedTest
  @CsvSource({"1, UNAUTHENTICATED", "2, UNAVAILABLE"})
  void unknownTokenIsPermanentOnlyInTheClientsCluster(String expectedUid, String expectedCode) {
    clusterUid = 1;
    rejectsToken = true;
    Metadata headers = new Metadata();
    headers.put(Headers.CLUSTER_UID, expectedUid);
    var boundStub = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));

    assertThatThrownBy(() -> boundStub.getTopology(GetTopologyRequest.getDefaultInstance()))
        .hasMessageStartingWith(expectedCode);
  }

  @Test
  void relayReachesNoRestoredCopyOfItsCluster() throws Exception {
    restoreRevision = 7;
    writeHandler = _ -> CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
    var relayed = FactdGrpc.newBlockingV2Stub(startRelay());

    assertThatThrownBy(() -> relayed.write(WriteRequest.getDefaultInstance()))
        .hasMessageContainingAll("UNAVAILABLE", "restore revision 7");
  }

  @Test
  void relayBoundsItsUnansweredUnaryRequests() throws Exception {
    int admittedCount = 8;
    Semaphore arrivals = new Semaphore(0);
    CompletableFuture<WriteResponse> answer = new CompletableFuture<>();
    writeHandler =
        _ -> {
          arrivals.release();
          return answer.copy();
        };
    var relayed = FactdGrpc.newFutureStub(startRelay());
    WriteRequest large = createLargeWrite((int) (RelayBudget.MAX_TARGET_BYTES / admittedCount));
    List<Future<WriteResponse>> calls = new ArrayList<>();
    for (int count = 0; count < admittedCount; count++) {
      calls.add(relayed.write(large));
      arrivals.acquire();
    }

    assertThatThrownBy(() -> relayed.write(large).get(60, TimeUnit.SECONDS))
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "unanswered relayed requests");
    calls.add(relayed.write(WriteRequest.getDefaultInstance()));
    arrivals.acquire();

    answer.complete(WriteResponse.getDefaultInstance());
    for (Future<WriteResponse> call : calls) {
      call.get();
    }
    assertThat(relayed.write(large).get()).isEqualTo(WriteResponse.getDefaultInstance());
  }

  @Test
  void stalledTargetBlocksNoRelayToAnotherNode() throws Exception {
    Topology.Builder topology = Topology.newBuilder().addNodes(describeLastServer(2));
    startNode(1, Topology.getDefaultInstance());
    startNode(0, topology.addNodes(describeLastServer(1)).build());
    Semaphore arrivals = new Semaphore(0);
    writeHandler =
        _ -> {
          arrivals.release();
          return new CompletableFuture<>();
        };
    var stalled = FactdGrpc.newFutureStub(createRelayChannel(2));
    WriteRequest large = createLargeWrite((int) (RelayBudget.MAX_TARGET_BYTES / 8));
    for (int count = 0; count < 8; count++) {
      var _ = stalled.write(large);
      arrivals.acquire();
    }
    assertThatThrownBy(() -> stalled.write(large).get(60, TimeUnit.SECONDS))
        .hasMessageContaining("unanswered relayed requests");

    writeHandler = _ -> CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());

    assertThat(FactdGrpc.newBlockingV2Stub(createRelayChannel(1)).write(large))
        .isEqualTo(WriteResponse.getDefaultInstance());
  }

  private static WriteRequest createLargeWrite(int valueBytes) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request.addChangesBuilder().getPutBuilder().setValue(ByteString.copyFrom(new byte[valueBytes]));
    return request.build();
  }

  @Test
  void relayCountsExpiredRequestsUntilTheirTargetReadsAgain() throws Exception {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<WriteResponse> resumption = new CompletableFuture<>();
    // This blocks the target's I/O thread.
    writeHandler =
        _ -> {
          pause.complete(null);
          return CompletableFuture.completedFuture(resumption.join());
        };
    Channel relay = startRelay();
    var relayed = FactdGrpc.newBlockingV2Stub(relay);
    WriteRequest large = createLargeWrite(8 << 20);
    try {
      var _ = FactdGrpc.newFutureStub(relay).write(WriteRequest.getDefaultInstance());
      pause.get();

      assertThat(
              Stream.generate(
                      () ->
                          catchThrowable(
                              () -> relayed.withDeadlineAfter(Duration.ofMillis(300)).write(large)))
                  .limit(30)
                  .anyMatch(error -> error.getMessage().contains("unanswered relayed requests")))
          .isTrue();
    } finally {
      resumption.complete(WriteResponse.getDefaultInstance());
    }

    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> relayed.write(large), WriteResponse.getDefaultInstance()::equals);
  }

  @Test
  void answersAProbeWithAnEmptyResponse() throws Exception {
    var work = stub.work();
    work.write(WorkRequest.newBuilder().setIsProbe(true).build());
    var lookups = stub.streamLookups();
    lookups.write(createLookup(0, 1).toBuilder().setIsProbe(true).build());
    var writes = stub.streamWrites();
    writes.write(WriteRequests.newBuilder().setIsProbe(true).build());

    assertThat(List.of(work.read(), lookups.read(), writes.read()))
        .allMatch(response -> response.getSerializedSize() == 0);
  }

  @Test
  void relayReplacesAConnectionWhoseHandshakeNeverEnds() throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocket silentPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeInfo.Builder target =
          NodeInfo.newBuilder().setClientAddress("127.0.0.1:" + silentPort.getLocalPort());
      Topology topology = Topology.newBuilder().addNodes(target).build();
      EventLoop loop = loops.next();
      RelayChannels channels = new RelayChannels(null, loop);
      ManagedChannel first = loop.submit(() -> channels.getChannel(0, topology)).get();

      assertThatThrownBy(
              () ->
                  FactdGrpc.newBlockingV2Stub(first)
                      .withDeadlineAfter(Duration.ofSeconds(60))
                      .get(GetRequest.getDefaultInstance()))
          .hasMessageStartingWith("UNAVAILABLE");

      assertThat(loop.submit(() -> channels.getChannel(0, topology)).get().isShutdown()).isFalse();
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }

  @Test
  void reportsAFailureThatTheLastRequestCaused() throws Exception {
    workHandler =
        _ ->
            workSink
                .join()
                .fail(new RequestException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "no hello"));
    var call = stub.work();
    call.write(WorkRequest.getDefaultInstance());
    call.halfClose();
    assertThatThrownBy(call::read).hasMessage("INVALID_ARGUMENT: no hello");
    assertThat(isSessionClosed.join()).isTrue();
  }

  private Session<WorkRequest> openSession(Session.Sink<WorkResponse> sink) {
    workSink.complete(sink);
    return new Session<>() {
      @Override
      public void receiveRequest(WorkRequest request) {
        workHandler.accept(request);
      }

      @Override
      public void close() {
        isSessionClosed.complete(true);
      }
    };
  }

  private void answerInReverse(
      LookupRequest request, Executor executor, Consumer<LookupResponse> sink) {
    lookupCount.incrementAndGet();
    for (int index = request.getKeysCount() - 1; index >= 0; index--) {
      LookupResult.Builder result =
          LookupResult.newBuilder().setId(request.getFirstId() + index).setValue(lookupValue);
      executor.execute(() -> sink.accept(LookupResponse.newBuilder().addResults(result).build()));
    }
  }

  private void sendLease(int shard, long counter, ByteString parameters) {
    Lease.Builder lease = Lease.newBuilder().setCounter(counter).setParameters(parameters);
    workSink
        .join()
        .sendResponse(
            WorkResponse.newBuilder()
                .addLeases(LeaseBatch.newBuilder().setShard(shard).addLeases(lease))
                .build());
  }

  private static void readAll(BlockingClientCall<?, ?> call) throws Exception {
    while (call.hasNext()) {
      call.read();
    }
  }

  private static LookupRequest createLookup(long firstId, int keyCount) {
    return LookupRequest.newBuilder()
        .setFirstId(firstId)
        .addAllKeys(Collections.nCopies(keyCount, "key"))
        .build();
  }

  private static WriteRequest createWrite(long sequence) {
    return WriteRequest.newBuilder().setId(WriteId.newBuilder().setSequence(sequence)).build();
  }
}
