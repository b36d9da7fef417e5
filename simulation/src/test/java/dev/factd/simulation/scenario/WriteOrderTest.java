package dev.factd.simulation.scenario;

import static dev.factd.protocol.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.factd.protocol.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Atomic writes that share a key take effect in the order of their {@code previous_sequences}. */
class WriteOrderTest {
  @SeededTest
  void feedWithDifferentKeySetsIsCoalescedInOrder(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("quote", createProgram(Integer.MAX_VALUE, 200, Key.ofEvidence("rate")));
      context.startWorker();
      context.waitUntilValid("quote");
      List<CompletableFuture<WriteResponse>> futures = new ArrayList<>();

      WriteRequest previous = null;
      for (int value = 1; value <= 200; value += 2) {
        WriteRequest earlier = createWrite(context, value, previous);
        previous = createWrite(context, value + 1, earlier);
        CompletableFuture<WriteResponse> overtaking = context.getApi(1).write(previous);
        context.runFor(20);
        futures.add(context.getApi(2).write(earlier));
        futures.add(overtaking);
        context.runFor(20);
      }

      context.runFor(1_100);
      assertThat(futures).allMatch(CompletableFuture::isDone);
      List<WriteResponse> responses = futures.stream().map(CompletableFuture::join).toList();
      assertThat(responses)
          .extracting(WriteResponse::getOutcome)
          .containsOnly(WRITE_OUTCOME_APPLIED);
      List<Long> revisions = responses.stream().map(WriteResponse::getRevision).toList();
      assertThat(revisions).isSorted();
      assertThat(revisions.stream().distinct()).hasSizeLessThan(revisions.size() / 2);
    }
  }

  @SeededTest
  void attemptEndsIfItsPreviousWriteNeverArrives(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      WriteRequest write = createWrite(context, 2, createWrite(context, 1, null));

      CompletableFuture<WriteResponse> attempt = context.getApi(1).write(write);
      CompletableFuture<WriteResponse> successor =
          context.getApi(1).write(createWrite(context, 3, write));
      context.runFor(3_500);

      assertFailure(attempt, ERROR_CODE_OUTCOME_UNKNOWN);
      assertThat(context.getEvidence("rate").getVersion()).isZero();
      WriteRequest retry = write.toBuilder().clearPreviousSequences().build();
      assertThat(context.waitFor(context.getApi(1).write(retry)).getOutcome())
          .isEqualTo(WRITE_OUTCOME_APPLIED);
      assertThat(context.waitFor(successor).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
    }
  }

  @SeededTest
  void attemptEndsIfItsPreviousWriteIsNotRetried(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      WriteRequest write = createWrite(context, 2, createWrite(context, 1, null));
      var _ = context.getApi(1).write(write);

      CompletableFuture<WriteResponse> attempt =
          context.getApi(1).write(createWrite(context, 3, write));
      context.runFor(8_000);

      assertFailure(attempt, ERROR_CODE_OUTCOME_UNKNOWN);
    }
  }

  @SeededTest
  void attemptWithoutAFailedPreviousWriteReplacesThePendingOne(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      WriteRequest write = createWrite(context, 2, createWrite(context, 1, null));
      CompletableFuture<WriteResponse> first = context.getApi(1).write(write);
      context.runFor(100);

      var _ = context.getApi(1).write(write.toBuilder().clearPreviousSequences().build());

      assertThat(context.waitFor(first).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
    }
  }

  @SeededTest
  void writeCannotFollowItself(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      WriteRequest write = createWrite(context, 1, null);
      write = write.toBuilder().addPreviousSequences(write.getId().getSequence()).build();

      CompletableFuture<WriteResponse> attempt = context.getApi(1).write(write);
      context.waitUntil(attempt::isDone);

      assertFailure(attempt, ERROR_CODE_INVALID_ARGUMENT);
    }
  }

  private static WriteRequest createWrite(
      TestCluster context, int value, @Nullable WriteRequest previous) {
    WriteRequest.Builder request =
        context
            .writer
            .assignWriteId(
                WriteRequest.newBuilder()
                    .addChanges(Writer.createPut("rate", value))
                    .addChanges(Writer.createPut("venue/" + value % 2, value)))
            .toBuilder();
    if (previous != null) {
      request.addPreviousSequences(previous.getId().getSequence());
      request.getIdBuilder().setOverlapsEarlierWrite(true);
    }
    return request.build();
  }

  private static void assertFailure(CompletableFuture<WriteResponse> attempt, ErrorCode code) {
    assertThat(attempt.exceptionNow())
        .isInstanceOfSatisfying(
            RequestException.class,
            error -> assertThat(error.getDetail().getCode()).isEqualTo(code));
  }
}
