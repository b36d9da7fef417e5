package dev.factd.simulation.scenario;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.Promotion;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.client.ClientStream;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One Work stream whose results the test sends. It reads inputs and sends heartbeats by itself. */
final class ManualWorker {
  private final TestCluster context;
  private final WorkerHello hello;
  private final ClientStream<WorkRequest, WorkResponse> stream;
  private final Queue<Job> readingJobs = new ArrayDeque<>();
  private final Queue<Job> finishedJobs = new ArrayDeque<>();
  private final Queue<CompletableFuture<Outcome>> outcomes = new ArrayDeque<>();
  private final List<Job.Id> promotedIds = new ArrayList<>();
  private final List<String> keysToRelease = new ArrayList<>();
  private boolean isSilent;
  private boolean readsAllFacts;

  ManualWorker(TestCluster context, int nodeId) {
    this(context, nodeId, TestCluster.LEASE_MILLIS);
  }

  ManualWorker(TestCluster context, int nodeId, int leaseMillis) {
    this(context, nodeId, hello -> hello.setLeaseMs(leaseMillis));
  }

  ManualWorker(TestCluster context, int nodeId, Consumer<WorkerHello.Builder> configureHello) {
    this.context = context;
    WorkRequest.Builder helloRequest =
        context.createWorkerSettings().createHelloRequest().toBuilder();
    configureHello.accept(helloRequest.getHelloBuilder());
    hello = helloRequest.getHello();
    stream =
        new ClientStream<>(context.cluster, nodeId, NodeApi::openWorkSession, this::handleResponse);
    stream.sendRequest(helloRequest.build());
    sendHeartbeats();
  }

  /** Opens a stream whose first message has {@code hello} in {@code resume}. */
  ManualWorker(TestCluster context, int nodeId, WorkerHello hello) {
    this.context = context;
    this.hello = hello;
    stream =
        new ClientStream<>(context.cluster, nodeId, NodeApi::openWorkSession, this::handleResponse);
    stream.sendRequest(WorkRequest.newBuilder().setResume(hello).build());
    sendHeartbeats();
  }

  WorkerHello getHello() {
    return hello;
  }

  /** Waits for a lease, and returns it when all its inputs have been read. */
  Job takeJob() {
    context.waitUntil(this::hasJob);
    return finishedJobs.remove();
  }

  boolean hasJob() {
    return !finishedJobs.isEmpty();
  }

  List<Job.Id> getPromotedIds() {
    return promotedIds;
  }

  /** Returns the next lease of {@code key} before its function starts. */
  void releaseNextLease(String key) {
    keysToRelease.add(key);
  }

  void stopHeartbeats() {
    isSilent = true;
  }

  void stopGrants() {
    setCapacity(0);
  }

  void setCapacity(int capacity) {
    stream.sendRequest(WorkRequest.newBuilder().setCapacityPerShard(capacity).build());
  }

  void setSlotCount(int slotCount) {
    stream.sendRequest(WorkRequest.newBuilder().setSlotCount(slotCount).build());
  }

  void setHasRoom(boolean hasCapacity) {
    stream.setHasRoom(hasCapacity);
  }

  void reportStart(Job job) {
    stream.sendRequest(WorkRequest.newBuilder().addStarts(job.createRunStart()).build());
  }

  /** Sends a read without keys, and returns when it is accepted. */
  void confirmStart(Job job) {
    readingJobs.add(job);
    stream.sendRequest(job.createConfirmationRequest());
    context.waitUntil(() -> finishedJobs.remove(job));
  }

  /** Ends the stream as a node does that lacks the memory for its messages. */
  void interruptStream() {
    stream.sendRequest(WorkRequest.newBuilder().setIsInterrupted(true).build());
    context.runFor(10);
    close();
  }

  void close() {
    stream.close();
  }

  /** Sends one result. Its outcome must arrive before the next result is sent. */
  CompletableFuture<Outcome> sendResult(WorkRequest request) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    outcomes.add(outcome);
    stream.sendRequest(request);
    return outcome;
  }

  CompletableFuture<Outcome> startCommit(Job job) {
    return sendResult(job.createResultRequest(job.runProgram(), false));
  }

  /** Sends one batch for each job, all in one message. The outcomes are in order of arrival. */
  List<CompletableFuture<Outcome>> startCommits(List<Job> jobs) {
    return sendResults(
        jobs.stream().map(job -> job.createResultRequest(job.runProgram(), false)).toList());
  }

  /** Merges {@code results} into one message. The outcomes are in order of arrival. */
  List<CompletableFuture<Outcome>> sendResults(List<WorkRequest> results) {
    WorkRequest.Builder request = WorkRequest.newBuilder();
    for (WorkRequest result : results) {
      request.mergeFrom(result);
      outcomes.add(new CompletableFuture<>());
    }
    stream.sendRequest(request.build());
    return List.copyOf(outcomes);
  }

  void startRead(Job job, WorkRequest request) {
    readingJobs.add(job);
    stream.sendRequest(request);
  }

  void startRead(Job job, Key key, Key... furtherKeys) {
    readingJobs.add(job);
    WorkRequest.Builder request = job.createReadRequest(key).toBuilder();
    Stream.of(furtherKeys).map(Key::toInputKey).forEach(request.getReadsBuilder(0)::addKeys);
    if (readsAllFacts) {
      job.getProgram().steps().stream()
          .map(Program.Step::key)
          .dropWhile(next -> !next.equals(key))
          .skip(1)
          .forEach(next -> request.getReadsBuilder(0).addKeys(next.toInputKey()));
    }
    stream.sendRequest(request.build());
  }

  /** From now on, a read asks for all the facts that the program has not read yet. */
  void readAllFactsAtOnce() {
    readsAllFacts = true;
  }

  Outcome commitJob(Job job) {
    return context.waitFor(startCommit(job));
  }

  Outcome retryCommit(Job job) {
    return context.waitFor(sendResult(job.createResultRequest(job.runProgram(), true)));
  }

  private void sendHeartbeats() {
    if (!isSilent) {
      stream.sendRequest(WorkRequest.getDefaultInstance());
      context.scheduler.schedule(100 * Scheduler.MILLISECOND, this::sendHeartbeats);
    }
  }

  private void handleResponse(WorkResponse response) {
    for (LeaseBatch batch : response.getLeasesList()) {
      batch
          .getLeasesList()
          .forEach(lease -> continueJob(new Job(batch, lease, hello, context.catalog)));
    }
    for (ReadResponse read : response.getReadsList()) {
      Job.Id id = new Job.Id(read.getShard(), read.getTerm(), read.getCounter());
      Job job =
          readingJobs.stream().filter(next -> next.getId().equals(id)).findAny().orElseThrow();
      readingJobs.remove(job);
      if (read.getOutcome() == Outcome.OUTCOME_ACCEPTED) {
        job.addInputs(read.getInputsList());
        continueJob(job);
      }
    }
    for (Promotion promotion : response.getPromotionsList()) {
      promotedIds.add(
          new Job.Id(promotion.getShard(), promotion.getTerm(), promotion.getCounter()));
    }
    for (OutcomeBatch batch : response.getOutcomesList()) {
      batch.getOutcomesList().forEach(outcome -> outcomes.remove().complete(outcome));
    }
  }

  private void continueJob(Job job) {
    if (keysToRelease.remove(job.getKey())) {
      var _ = sendResult(job.createResultRequest(ResultKind.RESULT_KIND_RELEASE));
    } else if (job.runProgram() instanceof Program.Suspended suspended) {
      startRead(job, suspended.key());
    } else {
      finishedJobs.add(job);
    }
  }
}
