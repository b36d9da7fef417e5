package dev.factd.client;

import static dev.factd.client.WriteTest.createError;
import static dev.factd.client.WriteTest.createOutcome;
import static dev.factd.client.WriteTest.respond;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** A permanent refusal ends a change when its other attempts have ended. */
class HedgedRefusalTest extends ClientTestBase {
  private record HedgedWrite(
      CompletableFuture<WriteResponse> future,
      FakeEndpoint.Exchange<WriteRequests, WriteResponses> unansweredAttempt) {}

  /** Returns a write with two attempts on one stream, one of which is refused. */
  private HedgedWrite startRefusedWrite() throws InterruptedException {
    FactdClient blockingClient = connectPinnedClient().withTimeout(Duration.ofHours(1));
    blockingClient.getTopology();
    AsyncFactdClient client = blockingClient.async();
    var future = client.put("key", ByteString.EMPTY);
    var first = cluster.writes.takeExchange();
    cluster.leaderId = 1;
    respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION));
    // The client reads the response to this write after the refusal.
    var marker = client.delete("marker");
    var markerAttempt = cluster.writes.takeExchange();
    assertThat(markerAttempt.request().getRequests(0).getChanges(0).hasDeleteEvidence()).isTrue();
    respond(markerAttempt, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    marker.join();
    return new HedgedWrite(future, first);
  }

  @Test
  void writeWhoseAttemptsAreAllRefusedHasAKnownOutcome() throws Exception {
    HedgedWrite write = startRefusedWrite();

    respond(write.unansweredAttempt(), createError(ErrorCode.ERROR_CODE_OVERLOADED));

    assertThatThrownBy(write.future()::join).hasCauseInstanceOf(PermanentException.class);
  }

  @Test
  void writeThatAnotherAttemptAppliesSucceeds() throws Exception {
    HedgedWrite write = startRefusedWrite();

    respond(write.unansweredAttempt(), createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));

    assertThat(write.future().join().getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  @Test
  void writeWithALostAttemptHasAnUnknownOutcome() throws Exception {
    HedgedWrite write = startRefusedWrite();

    write.unansweredAttempt().failStream(Status.UNAVAILABLE);

    assertThatThrownBy(write.future()::join).hasCauseInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void defineWhoseAttemptsAreAllRefusedHasAKnownOutcome() throws Exception {
    AsyncFactdClient client = connectClient().withTimeout(Duration.ofHours(1)).async();
    var first = new CompletableFuture<FakeEndpoint.Exchange<DefineRequest, DefineResponse>>();
    CountDownLatch refusedHedge = new CountDownLatch(1);
    cluster.defines.setHandler(
        exchange -> {
          if (!first.complete(exchange)) {
            exchange.failStream(Status.FAILED_PRECONDITION);
            refusedHedge.countDown();
          }
        });
    var future = client.define(Definition.newBuilder().setKey("key").build());
    cluster.partitionedIds.add(first.get().nodeId());
    refusedHedge.await();

    first.get().failStream(Status.FAILED_PRECONDITION);

    assertThatThrownBy(future::join).hasCauseInstanceOf(PermanentException.class);
  }
}
