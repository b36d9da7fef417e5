package dev.factd.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.factd.client.FakeCluster;
import dev.factd.client.FakeEndpoint;
import dev.factd.client.PermanentException;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  private final FakeCluster cluster = new FakeCluster(2);
  private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> startedKeys = new LinkedBlockingQueue<>();
  private final Semaphore starts = new Semaphore(0);
  private final CountDownLatch finishGate = new CountDownLatch(1);
  private Worker worker;

  /** Node 0's stream. */
  private FakeEndpoint.Exchange<WorkRequest, WorkResponse> stream;

  /** Node 1's stream. */
  private FakeEndpoint.Exchange<WorkRequest, WorkResponse> otherStream;

  @AfterEach
  void closeAll() {
    finishGate.countDown();
    if (stream != null) {
      stream.failStream(Status.PERMISSION_DENIED);
      assertThatThrownBy(worker.getTermination()::join)
          .hasCauseInstanceOf(PermanentException.class);
    }
    cluster.close();
  }

  private void startWorker(int slotCount, FactFunction function) throws InterruptedException {
    startWorker(Worker.builder(cluster.getOptions(0)).slots(slotCount), function);
  }

  private void startWorker(Worker.Builder builder, FactFunction function)
      throws InterruptedException {
    worker = builder.listener(attempts::add).register("function", function).start();
    var first = cluster.work.takeExchange();
    var second = cluster.work.takeExchange(exchange -> exchange.nodeId() != first.nodeId());
    stream = first.nodeId() == 0 ? first : second;
    otherStream = first.nodeId() == 0 ? second : first;
  }

  private ByteString computeAfterGate(FactContext context) throws InterruptedException {
    context.setAttachment("attachment");
    starts.release();
    finishGate.await();
    return VALUE;
  }

  private static Input createInput(KeyKind kind, String key, long version) {
    return Input.newBuilder()
        .setKind(kind)
        .setKey(key)
        .setVersion(version)
        .setValue(ByteString.copyFromUtf8(key + version))
        .build();
  }

  private void grantLease(long term, long counter, Input... inputs) {
    stream.respond(
        WorkResponse.newBuilder()
            .addLeases(
                LeaseBatch.newBuilder()
                    .setTerm(term)
                    .addLeases(
                        Lease.newBuilder()
                            .setCounter(counter)
                            .setFactId(counter)
                            .setKey("key" + counter)
                            .addAllInputs(List.of(inputs))))
            .build());
  }

  @Test
  void slotComputesNoFurtherLeaseWhileTooManyResultBytesLackAnOutcome() throws Exception {
    ByteString value = ByteString.copyFrom(new byte[1 << 20]);
    int count = (int) (ResultBudget.MAX_BYTES / value.size());
    startWorker(1, context -> value);
    List<FakeEndpoint.Exchange<WorkRequest, WorkResponse>> unanswered = new ArrayList<>();
    for (int counter = 1; counter <= count; counter++) {
      unanswered.add(takeCommit(counter));
    }

    grantLease(1, count + 1);

    assertThat(getResult(takeResults()).getKind()).isEqualTo(ResultKind.RESULT_KIND_RELEASE);
    unanswered.forEach(exchange -> answerResults(exchange, Outcome.OUTCOME_ACCEPTED));
    assertThat(getResult(takeCommit(count + 2)).getValue()).isEqualTo(value);
  }

  /** Grants a lease until the worker runs it. The worker releases one that waits for 100 ms. */
  private FakeEndpoint.Exchange<WorkRequest, WorkResponse> takeCommit(long counter)
      throws InterruptedException {
    for (long attempt = 0; ; attempt++) {
      grantLease(1, counter + 1_000 * attempt);
      var exchange = takeResults();
      if (getResult(exchange).getKind() == ResultKind.RESULT_KIND_COMMIT) {
        return exchange;
      }
    }
  }

  private FakeEndpoint.Exchange<WorkRequest, WorkResponse> takeResults()
      throws InterruptedException {
    return cluster.work.takeExchange(exchange -> exchange.request().getResultsCount() > 0);
  }

  private static Result getResult(FakeEndpoint.Exchange<WorkRequest, WorkResponse> exchange) {
    return exchange.request().getResults(0).getResults(0);
  }

  private static void answerResults(
      FakeEndpoint.Exchange<WorkRequest, WorkResponse> exchange, Outcome outcome) {
    for (ResultBatch batch : exchange.request().getResultsList()) {
      OutcomeBatch.Builder outcomes = OutcomeBatch.newBuilder().setTerm(batch.getTerm());
      batch
          .getResultsList()
          .forEach(
              result ->
                  outcomes.addCounters(result.getCounter()).addOutcomes(outcome).addVersions(7));
      exchange.respond(WorkResponse.newBuilder().addOutcomes(outcomes).build());
    }
  }

  private ReadRequest answerRead(Outcome outcome, Input... inputs) throws InterruptedException {
    ReadRequest read =
        cluster
            .work
            .takeExchange(exchange -> exchange.request().getReadsCount() > 0)
            .request()
            .getReads(0);
    stream.respond(
        WorkResponse.newBuilder()
            .addReads(
                ReadResponse.newBuilder()
                    .setTerm(read.getTerm())
                    .setCounter(read.getCounter())
                    .setOutcome(outcome)
                    .addAllInputs(List.of(inputs)))
            .build());
    return read;
  }

  @Test
  void readsUseAttachedInputsFetchTheRestAndReportUnreadOnes() throws Exception {
    startWorker(
        1,
        context -> {
          assertThat(context.readEvidence("absent")).isEmpty();
          List<ByteString> facts = context.readFacts(List.of("a", "b", "a", "c"));
          return ByteString.copyFrom(facts).concat(context.readFact("b"));
        });
    grantLease(
        1,
        1,
        createInput(KeyKind.KEY_KIND_EVIDENCE, "absent", 0),
        createInput(KeyKind.KEY_KIND_EVIDENCE, "a", 9),
        createInput(KeyKind.KEY_KIND_FACT, "c", 3));
    ReadRequest firstRead =
        answerRead(Outcome.OUTCOME_ACCEPTED, createInput(KeyKind.KEY_KIND_FACT, "a", 1));
    assertThat(firstRead.getKeysList()).extracting(InputKey::getKey).containsExactly("a", "b");
    assertThat(firstRead.getUnreadIndexesList()).containsExactly(1);
    ReadRequest secondRead =
        answerRead(Outcome.OUTCOME_ACCEPTED, createInput(KeyKind.KEY_KIND_FACT, "b", 2));
    assertThat(secondRead.getKeysList()).extracting(InputKey::getKey).containsExactly("b");
    Result result = getResult(takeResults());
    assertThat(result.getValue().toStringUtf8()).isEqualTo("a1b2a1c3b2");
    assertThat(result.getUnreadIndexesList()).containsExactly(1);
  }

  /** Starts one slot, and grants {@code key1}, which runs {@code reader}, ahead of {@code key2}. */
  private void startReaderBeforeQueuedLease(Duration rerunThreshold, FactFunction reader)
      throws InterruptedException {
    startWorker(
        Worker.builder(cluster.getOptions(0)).slots(1).rerunThreshold(rerunThreshold),
        context -> {
          startedKeys.add(context.getKey());
          return context.getKey().equals("key1") ? reader.compute(context) : VALUE;
        });
    LeaseBatch.Builder batch = LeaseBatch.newBuilder().setTerm(1);
    batch.addLeasesBuilder().setCounter(1).setKey("key1");
    batch.addLeasesBuilder().setCounter(2).setKey("key2");
    stream.respond(WorkResponse.newBuilder().addLeases(batch).build());
  }

  private Result takeFirstLeaseResult() throws InterruptedException {
    while (true) {
      for (Result result : takeResults().request().getResults(0).getResultsList()) {
        if (result.getCounter() == 1) {
          return result;
        }
      }
    }
  }

  @Test
  void queuedLeaseUsesTheSlotDuringARead() throws Exception {
    startReaderBeforeQueuedLease(
        Duration.ofMinutes(1),
        context -> {
          try {
            return context.readFact("input");
          } catch (LeaseEndedError e) {
            return VALUE;
          }
        });
    assertThat(List.of(startedKeys.take(), startedKeys.take())).containsExactly("key1", "key2");

    answerRead(Outcome.OUTCOME_ACCEPTED, createInput(KeyKind.KEY_KIND_FACT, "input", 1));

    Result result = takeFirstLeaseResult();
    assertThat(result.getValue().toStringUtf8()).isEqualTo("input1");
    assertThat(result.getUnreadIndexesList()).isEmpty();
    assertThat(startedKeys).containsExactly("key1");
  }

  @Test
  void valueOfAnAbortedRunDoesNotCountTowardTheResultBudget() throws Exception {
    ByteString padding = ByteString.copyFrom(new byte[1024]);
    ByteString fallback = ByteString.copyFrom(new byte[1 << 20]);
    startWorker(
        Worker.builder(cluster.getOptions(0)).slots(1).rerunThreshold(Duration.ofMinutes(1)),
        context -> {
          try {
            return context.getKey().equals("reader")
                ? context.readFact("input").concat(padding)
                : VALUE;
          } catch (LeaseEndedError e) {
            starts.release();
            return fallback;
          }
        });
    cluster.work.setHandler(
        exchange -> {
          for (ReadRequest read : exchange.request().getReadsList()) {
            WorkResponse.Builder response = WorkResponse.newBuilder();
            response
                .addReadsBuilder()
                .setTerm(read.getTerm())
                .setCounter(read.getCounter())
                .setOutcome(Outcome.OUTCOME_ACCEPTED)
                .addInputs(createInput(KeyKind.KEY_KIND_FACT, "input", 1));
            exchange.respond(response.build());
          }
          if (exchange.request().getResultsCount() > 0) {
            answerResults(exchange, Outcome.OUTCOME_ACCEPTED);
          }
        });

    // A slot that waits for the budget starts no rerun, so a leak makes this loop time out.
    int rerunCommitCount = 0;
    long maxValueCount = ResultBudget.MAX_BYTES / fallback.size();
    for (int counter = 1; rerunCommitCount < 2 * maxValueCount; counter += 2) {
      LeaseBatch.Builder batch = LeaseBatch.newBuilder().setTerm(1);
      batch.addLeasesBuilder().setCounter(counter).setKey("reader");
      batch.addLeasesBuilder().setCounter(counter + 1L).setKey("queued");
      stream.respond(WorkResponse.newBuilder().addLeases(batch).build());
      boolean areAccepted =
          List.of(attempts.take(), attempts.take()).stream().allMatch(Attempt::isAccepted);
      int abortCount = starts.drainPermits();
      rerunCommitCount += areAccepted ? abortCount : 0;
    }
  }

  @Test
  void inputThatOnlyTheAbortedRunRequestedIsUnread() throws Exception {
    startReaderBeforeQueuedLease(
        Duration.ofMinutes(1),
        context -> startedKeys.size() == 1 ? context.readFact("input") : VALUE);
    answerRead(Outcome.OUTCOME_ACCEPTED, createInput(KeyKind.KEY_KIND_FACT, "input", 1));
    assertThat(takeFirstLeaseResult().getUnreadIndexesList()).containsExactly(0);
  }

  @Test
  void refusedDeferredReadEndsTheLease() throws Exception {
    startReaderBeforeQueuedLease(Duration.ofMinutes(1), context -> context.readFact("input"));
    answerRead(Outcome.OUTCOME_PARKED);
    assertThat(attempts.take())
        .extracting(Attempt::key, Attempt::kind, Attempt::outcome)
        .containsExactly("key1", Attempt.Kind.ABORTED, Outcome.OUTCOME_PARKED);
  }

  @Test
  void readBlocksIfTheRerunThresholdIsZero() throws Exception {
    startReaderBeforeQueuedLease(Duration.ZERO, context -> context.readFact("input"));
    answerRead(Outcome.OUTCOME_ACCEPTED, createInput(KeyKind.KEY_KIND_FACT, "input", 1));
    assertThat(takeFirstLeaseResult().getValue().toStringUtf8()).isEqualTo("input1");
    assertThat(startedKeys).containsOnlyOnce("key1");
  }

  @Test
  void wideInputListsAreIndexed() throws Exception {
    startWorker(
        1,
        context ->
            ByteString.copyFrom(
                context.readFacts(
                    IntStream.range(1, 10_000).mapToObj(index -> "k" + index).toList())));
    grantLease(
        1,
        1,
        IntStream.range(0, 10_000)
            .mapToObj(index -> createInput(KeyKind.KEY_KIND_FACT, "k" + index, 1))
            .toArray(Input[]::new));
    Result result = getResult(takeResults());
    assertThat(result.getValue().toStringUtf8()).startsWith("k11k21").endsWith("k99991");
    assertThat(result.getUnreadIndexesList()).containsExactly(0);
  }

  @Test
  void catchingTheParkedSignalDoesNotCommit() throws Exception {
    startWorker(
        1,
        context -> {
          try {
            return context.readFact("stale");
          } catch (LeaseEndedError e) {
            return VALUE;
          }
        });
    grantLease(1, 1);
    answerRead(Outcome.OUTCOME_PARKED);
    assertThat(attempts.take())
        .extracting(Attempt::kind, Attempt::outcome, Attempt::sentNanos)
        .containsExactly(Attempt.Kind.ABORTED, Outcome.OUTCOME_PARKED, 0L);
  }

  @Test
  void errorsAndInvalidValuesAreFailuresAndTheSlotSurvives() throws Exception {
    startWorker(
        1,
        context ->
            switch (context.getKey()) {
              case "key1" -> throw new StackOverflowError("test failure");
              case "key2" -> null;
              default -> ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES + 1]);
            });
    int counter = 0;
    for (String message : List.of("test failure", "returned null", "the limit is 1048576")) {
      grantLease(1, ++counter);
      Result result = getResult(takeResults());
      assertThat(result.getKind()).isEqualTo(ResultKind.RESULT_KIND_FAIL);
      assertThat(result.getFailureMessage()).contains(message);
    }
  }

  @Test
  void busyWorkerHeartbeatsAndReleasesWhatItCannotStart() throws Exception {
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    starts.acquire();
    cluster.work.takeExchange(
        exchange ->
            exchange.request().equals(WorkRequest.newBuilder().setHeldLeaseCount(1).build()));
    grantLease(1, 2);
    cluster.work.takeExchange(
        exchange ->
            exchange.nodeId() == 0
                && exchange.request().hasSlotCount()
                && exchange.request().getSlotCount() == 0);
    assertThat(getResult(takeResults()))
        .extracting(Result::getCounter, Result::getKind)
        .containsExactly(2L, ResultKind.RESULT_KIND_RELEASE);
    finishGate.countDown();
    cluster.work.takeExchange(exchange -> exchange.request().getSlotCount() > 0);
    assertThat(starts.availablePermits()).isZero();
  }

  @Test
  void newerTermDropsUnstartedLeasesButARunningOneStillCommits() throws Exception {
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    starts.acquire();
    stream.respond(
        WorkResponse.newBuilder()
            .addLeases(
                LeaseBatch.newBuilder().setTerm(1).addLeases(Lease.newBuilder().setCounter(2)))
            .addLeases(LeaseBatch.newBuilder().setTerm(2))
            .build());
    assertThat(attempts.take())
        .extracting(Attempt::counter, Attempt::kind)
        .containsExactly(2L, Attempt.Kind.DROPPED);
    finishGate.countDown();
    var results = takeResults();
    assertThat(getResult(results).getIsRetry()).isFalse();
    answerResults(results, Outcome.OUTCOME_TOKEN_SUPERSEDED);
    assertThat(attempts.take())
        .extracting(Attempt::kind, Attempt::outcome)
        .containsExactly(Attempt.Kind.COMMIT, Outcome.OUTCOME_TOKEN_SUPERSEDED);
  }

  @Test
  void resultWithoutOutcomeIsRetriedAtTheNewLeader() throws Exception {
    finishGate.countDown();
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    Result first = getResult(takeResults());
    cluster.leaderId = 1;
    cluster.leaderTerm = 2;
    cluster.killNode(0);
    answerResults(takeResults(), Outcome.OUTCOME_NOT_LEADER);
    stream = takeResults();
    assertThat(stream.nodeId()).isEqualTo(1);
    assertThat(getResult(stream)).isEqualTo(first.toBuilder().setIsRetry(true).build());
    answerResults(stream, Outcome.OUTCOME_ACCEPTED);
    Attempt attempt = attempts.take();
    assertThat(attempt)
        .extracting(Attempt::isAccepted, Attempt::version, Attempt::attachment)
        .containsExactly(true, 7L, "attachment");
    assertThat(
            List.of(
                attempt.receivedNanos(),
                attempt.computeStartNanos(),
                attempt.computeEndNanos(),
                attempt.sentNanos(),
                attempt.outcomeNanos()))
        .isSorted();
  }

  @Test
  void resultAtASilentLeaderIsRetriedAtItsSuccessorWhichGrantsNoLease() throws Exception {
    finishGate.countDown();
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    takeResults();
    cluster.leaderId = 1;
    cluster.leaderTerm = 2;
    var retry = takeResults();
    assertThat(retry.nodeId()).isEqualTo(1);
    answerResults(retry, Outcome.OUTCOME_ACCEPTED);
    assertThat(attempts.take().isAccepted()).isTrue();
  }

  @Test
  void resultIsRetriedAtTheGrantorOfTheNewerTermWhileTheTopologyIsOutdated() throws Exception {
    cluster.leaderTerm = 1;
    finishGate.countDown();
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    takeResults();
    otherStream.respond(
        WorkResponse.newBuilder().addLeases(LeaseBatch.newBuilder().setTerm(2)).build());
    assertThat(takeResults().nodeId()).isEqualTo(1);
  }

  @Test
  void readAtASilentLeaderIsAbortedOnceItHasASuccessor() throws Exception {
    startWorker(1, context -> context.readFact("input"));
    grantLease(1, 1);
    cluster.work.takeExchange(exchange -> exchange.request().getReadsCount() > 0);
    cluster.leaderId = 1;
    cluster.leaderTerm = 2;
    assertThat(attempts.take().kind()).isEqualTo(Attempt.Kind.ABORTED);
  }

  @Test
  void closedStreamAbortsAPendingRead() throws Exception {
    startWorker(1, context -> context.readFact("input"));
    grantLease(1, 1);
    cluster
        .work
        .takeExchange(exchange -> exchange.request().getReadsCount() > 0)
        .failStream(Status.UNAVAILABLE);
    assertThat(attempts.take().kind()).isEqualTo(Attempt.Kind.ABORTED);
    stream =
        cluster.work.takeExchange(
            exchange -> exchange.nodeId() == 0 && exchange.request().hasHello());
  }

  @Test
  void closeInterruptsAFunctionThatOutlastsTheShutdownTimeout() throws Exception {
    CountDownLatch interruption = new CountDownLatch(1);
    startWorker(
        Worker.builder(cluster.getOptions(0)).shutdownTimeout(Duration.ofMillis(100)),
        context -> {
          try {
            return computeAfterGate(context);
          } finally {
            interruption.countDown();
          }
        });
    grantLease(1, 1);
    starts.acquire();
    stream = null;

    worker.close();

    // The gate is still closed, so only an interrupt ends the function.
    interruption.await();
    assertThat(attempts.take().kind()).isEqualTo(Attempt.Kind.ABORTED);
  }

  @Test
  void closeFinishesRunningLeasesAndReleasesOthers() throws Exception {
    startWorker(1, this::computeAfterGate);
    grantLease(1, 1);
    starts.acquire();
    CompletableFuture<Void> closure =
        CompletableFuture.runAsync(worker::close, task -> new Thread(task).start());
    cluster.work.takeExchange(
        exchange -> exchange.request().hasSlotCount() && exchange.request().getSlotCount() == 0);
    grantLease(1, 2);
    answerResults(takeResults(), Outcome.OUTCOME_ACCEPTED);
    assertThat(attempts.take().kind()).isEqualTo(Attempt.Kind.RELEASE);
    assertThat(closure).isNotDone();
    finishGate.countDown();
    answerResults(takeResults(), Outcome.OUTCOME_ACCEPTED);
    closure.get();
    assertThat(attempts.take().isAccepted()).isTrue();
    stream = null;
  }

  @Test
  void invalidConfigurationNamesTheCause() {
    Worker.Builder builder = Worker.builder(cluster.getOptions(0));
    assertThatThrownBy(builder::start).hasMessageContaining("at least one function");
    assertThatThrownBy(() -> builder.slots(0)).hasMessageContaining("slots must be between 1");
    assertThatThrownBy(() -> builder.rerunThreshold(Duration.ofNanos(-1)))
        .hasMessageContaining("rerunThreshold must be between 0");
    builder.register("function", context -> VALUE);
    assertThatThrownBy(() -> builder.register("function", context -> VALUE))
        .hasMessageContaining("already registered");
  }

  @Test
  void timeoutInterruptsTheFunction() throws Exception {
    startWorker(registerWithShortTimeout(this::computeAfterGate), context -> VALUE);
    grantLease(1, 1);
    assertThat(getResult(takeResults()).getFailureMessage()).contains("InterruptedException");
  }

  @Test
  void timeoutStartsWithTheRunAfterItsConfirmation() throws Exception {
    startWorker(registerWithShortTimeout(this::computeAfterGate), context -> VALUE);
    WorkResponse.Builder grant = WorkResponse.newBuilder();
    grant
        .addLeasesBuilder()
        .setTerm(1)
        .addLeasesBuilder()
        .setCounter(1)
        .setNeedsStartConfirmation(true);
    stream.respond(grant.build());
    // The lease is older than the timeout when its run starts.
    Thread.sleep(200);
    assertThat(starts.availablePermits()).isZero();

    assertThat(answerRead(Outcome.OUTCOME_ACCEPTED).getKeysList()).isEmpty();

    assertThat(getResult(takeResults()).getComputeMicros()).isGreaterThanOrEqualTo(50_000);
  }

  @Test
  void reportsTheStartOfARun() throws Exception {
    startWorker(1, this::computeAfterGate);
    assertThat(stream.request().getHello().getReportsStarts()).isTrue();
    grantLease(3, 7);

    WorkRequest request =
        cluster.work.takeExchange(exchange -> exchange.request().getStartsCount() > 0).request();

    assertThat(request.getStartsList())
        .containsExactly(RunStart.newBuilder().setTerm(3).setCounter(7).build());
  }

  @Test
  void functionThatIgnoresItsTimeoutLosesItsSlotAndIsNotRunAgain() throws Exception {
    FactFunction function =
        context -> {
          if (context.getKey().equals("key1")) {
            starts.release();
            Uninterruptibles.awaitUninterruptibly(finishGate);
          }
          return VALUE;
        };
    startWorker(registerWithShortTimeout(function), context -> VALUE);
    grantLease(1, 1);
    starts.acquire();
    // Leases are released until a new thread has the slot.
    Result result;
    long term = 1;
    do {
      grantLease(++term, 1);
      result = getResult(takeResults());
    } while (result.getKind() == ResultKind.RESULT_KIND_RELEASE);
    assertThat(result.getFailureMessage()).contains("is still running");
    assertThat(starts.availablePermits()).isZero();
    grantLease(term, 2);
    assertThat(getResult(takeResults()).getValue()).isEqualTo(VALUE);
  }

  @Test
  void hungKeyRunsAgainWhenItsInputHasChanged() throws Exception {
    FactFunction function =
        context -> {
          ByteString rate = context.readEvidence("rate").orElseThrow();
          if (rate.isEmpty()) {
            starts.release();
            Uninterruptibles.awaitUninterruptibly(finishGate);
          }
          return rate;
        };
    startWorker(registerWithShortTimeout(function), context -> VALUE);
    Input.Builder rate =
        Input.newBuilder().setKind(KeyKind.KEY_KIND_EVIDENCE).setKey("rate").setVersion(1);
    grantLease(1, 1, rate.build());
    starts.acquire();
    Result result;
    long term = 1;
    do {
      grantLease(++term, 1, rate.build());
      result = getResult(takeResults());
    } while (result.getKind() == ResultKind.RESULT_KIND_RELEASE);
    assertThat(result.getFailureMessage()).contains("is still running");
    assertThat(result.getUnreadIndexesList()).isEmpty();

    grantLease(term + 1, 1, rate.setVersion(2).setValue(VALUE).build());

    assertThat(getResult(takeResults()).getValue()).isEqualTo(VALUE);
  }

  @Test
  void comparisonWithAHungRunReadsItsBatchInOneRequest() throws Exception {
    List<Input> inputs =
        Stream.of("first", "second")
            .map(key -> Input.newBuilder().setKind(KeyKind.KEY_KIND_EVIDENCE).setKey(key).build())
            .toList();
    List<InputKey> keys =
        inputs.stream()
            .map(
                input ->
                    InputKey.newBuilder().setKind(input.getKind()).setKey(input.getKey()).build())
            .toList();
    FactFunction function =
        context -> {
          var unused = context.readInputs(keys);
          starts.release();
          Uninterruptibles.awaitUninterruptibly(finishGate);
          return VALUE;
        };
    startWorker(registerWithShortTimeout(function), context -> VALUE);
    grantLease(1, 1, inputs.toArray(Input[]::new));
    starts.acquire();

    // Leases are released until a new thread has the slot.
    WorkRequest request;
    long term = 1;
    do {
      grantLease(++term, 1);
      request =
          cluster
              .work
              .takeExchange(
                  exchange ->
                      exchange.request().getReadsCount() + exchange.request().getResultsCount() > 0)
              .request();
    } while (request.getReadsCount() == 0);

    assertThat(request.getReads(0).getKeysList()).isEqualTo(keys);
  }

  @Test
  void failureMessageHasTheChainOfCauses() throws Exception {
    startWorker(
        1,
        context -> {
          throw new IllegalStateException("no quote", new NumberFormatException("N/A"));
        });
    grantLease(1, 1);
    assertThat(getResult(takeResults()).getFailureMessage())
        .endsWith("no quote; caused by java.lang.NumberFormatException: N/A");
  }

  @Test
  void exceptionThatCannotBeDescribedFailsOnlyItsFact() throws Exception {
    startWorker(
        1,
        context -> {
          throw new IllegalStateException() {
            private static final long serialVersionUID = 1;

            @Override
            public String getMessage() {
              throw new UnsupportedOperationException();
            }
          };
        });
    for (int counter = 1; counter <= 2; counter++) {
      grantLease(1, counter);
      assertThat(getResult(takeResults()).getFailureMessage())
          .endsWith("threw java.lang.UnsupportedOperationException");
    }
  }

  /** The first 300 runs take every slot, and the next 300 exceed the limit of hung threads. */
  @Test
  void everyHungFunctionLosesItsSlotUntilTheWorkerFails() throws Exception {
    FactFunction function =
        context -> {
          Uninterruptibles.awaitUninterruptibly(finishGate);
          return VALUE;
        };
    startWorker(registerWithShortTimeout(function).slots(300), context -> VALUE);
    cluster.work.setHandler(exchange -> {});

    // The worker releases the leases that find no free slot.
    for (int counter = 1; !worker.getTermination().isDone(); counter++) {
      try {
        grantLease(1, counter);
      } catch (IllegalStateException e) {
        break; // The worker has closed the stream.
      }
      Thread.sleep(1);
    }
    stream = null;

    assertThatThrownBy(worker.getTermination()::join)
        .hasMessageContaining("have ignored the interrupt");
  }

  @Test
  void functionNameWithAnUnpairedSurrogateIsRejected() {
    assertThatThrownBy(
            () -> Worker.builder(cluster.getOptions(0)).register("name\uD800", context -> VALUE))
        .hasMessageContaining("not valid Unicode");
  }

  private Worker.Builder registerWithShortTimeout(FactFunction function) {
    return Worker.builder(cluster.getOptions(0))
        .slots(1)
        .register("timed", 1, Duration.ofMillis(50), function);
  }
}
