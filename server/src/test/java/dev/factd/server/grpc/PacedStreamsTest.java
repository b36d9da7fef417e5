package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Session;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests the node-wide limit of paced streams, with a loop that runs only on request. */
final class PacedStreamsTest {
  private static final WorkResponse RESPONSE =
      WorkResponse.newBuilder()
          .addLeases(
              LeaseBatch.newBuilder()
                  .addLeases(
                      Lease.newBuilder().setParameters(ByteString.copyFrom(new byte[1_000_000]))))
          .build();
  private static final long MAX_RESPONSE_COUNT =
      Math.ceilDiv(ResponseBudget.MAX_PACED_BYTES, RESPONSE.getSerializedSize());

  private final ResponseBudget budget = new ResponseBudget();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final ScheduledThreadPoolExecutor loop =
      new ScheduledThreadPoolExecutor(0) {
        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }
      };

  /** A call that is ready while gRPC's buffer is below the stream's threshold. */
  private final class FakeCall extends ServerCallStreamObserver<WorkResponse> {
    final ResponseStream<WorkRequest, WorkResponse> stream;
    long bufferedBytes;
    private int thresholdBytes;
    private Runnable readyHandler = () -> {};
    private Runnable cancelHandler = () -> {};

    FakeCall() {
      Context context = Context.current().withValue(AuthorizationInterceptor.GRANT, () -> {});
      Context previous = context.attach();
      stream = new ResponseStream<WorkRequest, WorkResponse>(this, loop, budget).markAsPaced();
      context.detach(previous);
      stream.open(
          _ ->
              new Session<>() {
                @Override
                public void receiveRequest(WorkRequest request) {}

                @Override
                public void close() {}
              });
    }

    void readResponses() {
      bufferedBytes = 0;
      readyHandler.run();
    }

    @Override
    public boolean isReady() {
      return bufferedBytes < thresholdBytes;
    }

    @Override
    public void onNext(WorkResponse response) {
      bufferedBytes += response.getSerializedSize();
    }

    @Override
    public void setOnReadyThreshold(int byteCount) {
      thresholdBytes = byteCount;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      readyHandler = handler;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {
      cancelHandler = handler;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void setOnCloseHandler(Runnable handler) {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean isEnabled) {}

    @Override
    public void onError(Throwable error) {
      throw new AssertionError(error);
    }

    @Override
    public void onCompleted() {}
  }

  @Test
  void sendersPauseAtTheLimitOfTheNode() {
    assertThat(fillStreams(openCalls())).isEqualTo(MAX_RESPONSE_COUNT);
  }

  @Test
  void clientsThatDoNotReadTakeBoundedHeapAndBlockNoOtherStream() {
    List<FakeCall> calls = openCalls();
    long sentCount = fillStreamsAndBuffers(calls);

    long bufferedCount = countBufferedBytes(calls) / RESPONSE.getSerializedSize();
    assertThat(sentCount - bufferedCount).isLessThanOrEqualTo(2 * MAX_RESPONSE_COUNT);
    FakeCall healthyCall = new FakeCall();
    for (int count = 0; count < 3; count++) {
      assertThat(fillStreamsAndBuffers(List.of(healthyCall))).isPositive();
      healthyCall.readResponses();
    }
  }

  @Test
  void smallResponsesShareAFlushBesideClientsThatDoNotRead() {
    fillStreamsAndBuffers(openCalls());
    FakeCall healthyCall = new FakeCall();
    WorkResponse smallResponse =
        WorkResponse.newBuilder().addLeases(LeaseBatch.newBuilder().setTerm(1)).build();

    for (int count = 0; count < 100; count++) {
      assertThat(healthyCall.stream.hasCapacity()).isTrue();
      healthyCall.stream.sendResponse(smallResponse);
    }
  }

  @Test
  void cancelledStreamsReleaseTheirBytes() {
    List<FakeCall> calls = openCalls();
    fillStreamsAndBuffers(calls);
    for (FakeCall call : calls) {
      call.stream.sendResponse(RESPONSE);
      call.cancelHandler.run();
    }
    runTasks();

    assertThat(fillStreams(openCalls())).isEqualTo(MAX_RESPONSE_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "gRPC's off-heap buffers have a limit only for each stream",
      withExceptions = AssertionError.class)
  void grpcBuffersOfAllStreamsStayWithinTheLimitOfTheNode() {
    List<FakeCall> calls = openCalls();
    fillStreamsAndBuffers(calls);

    assertThat(countBufferedBytes(calls)).isLessThanOrEqualTo(ResponseBudget.MAX_BYTES);
  }

  private List<FakeCall> openCalls() {
    return Stream.generate(FakeCall::new).limit(4 * MAX_RESPONSE_COUNT).toList();
  }

  private static long countBufferedBytes(List<FakeCall> calls) {
    return calls.stream().mapToLong(call -> call.bufferedBytes).sum();
  }

  /** Returns the number of responses that the streams had capacity for. */
  private static long fillStreams(List<FakeCall> calls) {
    long sentCount = 0;
    for (FakeCall call : calls) {
      for (; call.stream.hasCapacity(); sentCount++) {
        call.stream.sendResponse(RESPONSE);
      }
    }
    return sentCount;
  }

  private long fillStreamsAndBuffers(List<FakeCall> calls) {
    long sentCount = 0;
    for (long count; (count = fillStreams(calls)) > 0; runTasks()) {
      sentCount += count;
    }
    return sentCount;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
