package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeHealth;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.protocol.ErrorCode;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Routes, retries and hedges one kind of call. A subclass only encodes attempts and decodes their
 * responses. Any thread may add to {@link #pendingCalls}; the I/O thread owns the rest.
 *
 * <p>A call fails over when its node refuses it, and is hedged when its node is unresponsive. The
 * timer visits nodes and due retries, so its cost does not grow with the count of waiting calls.
 * See journal/sdk-calls.md.
 */
abstract class Pipeline<R, C extends Call<R>> implements Cluster.Listener {
  /** What the pipelines of one client share. */
  record Context(Cluster cluster, RetryBudget budget, KeyLocks locks, int maxPendingCount) {}

  /**
   * @param hedgeDelay how long a node must be unresponsive before its calls also go to another
   * @param isChange an unanswered attempt makes the outcome of its calls unknown
   */
  record Policy(int maxBatchSize, int maxWindowSize, Duration hedgeDelay, boolean isChange) {}

  private static final Duration TICK_INTERVAL = Duration.ofMillis(2);
  private static final long REFUSAL_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the time of a tick. */
  private static final int MAX_HEDGES_PER_TICK = 256;

  private final FactdException deferral =
      new RetryableException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "the call waited for an earlier change of this client to the same key");

  private final FactdException queueTimeout =
      new RetryableException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "timed out in this client's queue, with too little time left for an answer");

  final Cluster cluster;
  final PendingCalls<R, C> pendingCalls;
  private final Policy policy;
  private final RetryBudget budget;
  private final RetryQueue<C> retries;
  private final SendWindow window;
  private final DeadlineMargin margin = new DeadlineMargin();
  private final PeriodicTask tickTask;
  private boolean isWaitingForWindow;

  /** The attempts that may still be hedged, oldest first. */
  private final Map<NodeConnection, Set<Attempt<C>>> attemptsByNode = new HashMap<>();

  Pipeline(Context context, Policy policy) {
    this.policy = policy;
    cluster = context.cluster();
    budget = context.budget();
    window = new SendWindow(policy.maxWindowSize());
    retries = new RetryQueue<>(budget, window, margin, System.nanoTime());
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
    pendingCalls =
        new PendingCalls<>(
            cluster,
            context.maxPendingCount(),
            policy.maxBatchSize(),
            this::handleSubmissions,
            this::releaseCall,
            batch -> runOnIoThread(() -> closeBatch(batch)));
  }

  /**
   * Sends {@code calls}. The response to each index goes to {@link #handleAnswer} or {@link
   * #handleFailure}, in a later task.
   */
  abstract void sendAttempt(Attempt<C> attempt, List<C> calls);

  /** Returns the function that assigns a call to one of {@code rankedNodes}. */
  Function<C, NodeConnection> createRouter(List<NodeConnection> rankedNodes) {
    return call -> rankedNodes.get(0);
  }

  /** Receives new calls in order, before any of them is sent. */
  void acceptCalls(Batch<C> batch, List<C> calls) {}

  /** Runs on any thread, before the future of {@code call} completes. */
  void releaseCall(C call, boolean isOutcomeUnknown) {}

  /** Returns whether an unanswered attempt must be repeated, even if its node is responsive. */
  boolean isMisrouted(Attempt<C> attempt, long nowNanos) {
    return false;
  }

  /** Returns whether the calls wait on the node by design, and so take no room in the window. */
  boolean isWaiting(Batch<C> batch) {
    return false;
  }

  /** Returns when a tick follows the answer of the last call, or 0 if none does. */
  long getIdleTickDelayNanos(NodeHealth health) {
    return 0;
  }

  final boolean hasRetries() {
    return !retries.isEmpty();
  }

  /** Runs when calls were submitted. An override may delay {@link #sendSubmissions}. */
  void handleSubmissions() {
    sendSubmissions();
  }

  /** Runs when the topology, a connection or a node's health may have changed. */
  void sendAfterChange() {
    sendSubmissions();
  }

  /** Call it once, on the I/O thread. */
  final void start() {
    cluster.addListener(this);
  }

  @Override
  public void onChange() {
    Status rejection = cluster.findRejection();
    if (rejection != null) {
      pendingCalls.failAll(FactdException.fromStatus(rejection));
    }
    sendAfterChange();
  }

  @Override
  public final void onClose() {
    pendingCalls.failAll(Failures.createClosed());
  }

  final void sendSubmissions() {
    if (cluster.isClosed()) {
      onClose();
    } else if (canSend()) {
      long nowNanos = System.nanoTime();
      budget.advanceTime(nowNanos);
      retries.sendRetries(nowNanos, this::sendCalls);
      Batch<C> batch;
      while (window.isOpen() && (batch = pendingCalls.pollUnsentBatch()) != null) {
        sendBatch(batch);
      }
      isWaitingForWindow = !window.isOpen();
      if (needsTick()) {
        startTick();
      }
    }
  }

  private void sendBatch(Batch<C> batch) {
    List<C> calls = batch.getUnfinishedCalls();
    if (margin.isTooLate(batch, System.nanoTime())) {
      calls.forEach(call -> pendingCalls.failCall(batch, call, queueTimeout));
    } else {
      acceptCalls(batch, calls);
      sendCalls(batch, policy.isChange() ? deferCalls(batch, calls) : calls, AttemptHistory.EMPTY);
    }
  }

  /**
   * Sends one attempt to each node that the router chooses, or queues a retry if there is none.
   * Returns whether it has sent an attempt.
   */
  final boolean sendCalls(Batch<C> batch, List<C> calls, AttemptHistory history) {
    long nowNanos = System.nanoTime();
    if (calls.isEmpty() || batch.getRemainingNanos(nowNanos) <= 0) {
      return false;
    }
    List<NodeConnection> rankedNodes = rankNodes(history, nowNanos);
    boolean isDelayed =
        rankedNodes.isEmpty() || isRetryFutile(batch, calls, history, rankedNodes.get(0), nowNanos);
    if (isDelayed) {
      RetryQueue.Retry<C> retry = retries.addRetry(batch, history.addDelay(), false, nowNanos);
      calls.forEach(call -> retries.addCall(retry, call));
    } else {
      Function<C, NodeConnection> router = createRouter(rankedNodes);
      Map<NodeConnection, List<C>> callsByNode = new HashMap<>();
      for (C call : calls) {
        callsByNode.computeIfAbsent(router.apply(call), node -> new ArrayList<>()).add(call);
      }
      callsByNode.forEach(
          (node, nodeCalls) -> {
            Attempt<C> attempt = new Attempt<>(batch, nodeCalls, node, history, nowNanos);
            attempt.windowOffset =
                window.recordSend(isWaiting(batch) ? 0 : nodeCalls.size(), nowNanos);
            nodeCalls.forEach(call -> call.inFlightCount++);
            batch.attempts.add(attempt);
            getAttempts(node).add(attempt);
            node.getHealth().recordRequest(nowNanos);
            sendAttempt(attempt, nodeCalls);
          });
    }
    startTick();
    return !isDelayed;
  }

  /** Completes the call at {@code index}, unless another attempt or the deadline came first. */
  final void handleAnswer(Attempt<C> attempt, int index, R result, long nowNanos) {
    window.recordAnswer(attempt.windowOffset, nowNanos);
    resumeSending();
    C call = takeCall(attempt, index);
    if (call != null && pendingCalls.completeCall(attempt.batch, call, result, nowNanos)) {
      budget.recordAnswer(attempt.history.attemptCount() > 0);
    }
  }

  /**
   * Retries the call at {@code index}, or fails it if the error is permanent or it is excess load.
   */
  final void handleFailure(Attempt<C> attempt, int index, FactdException error, long nowNanos) {
    C call = takeCall(attempt, index);
    if (call == null || call.isFinished()) {
      return;
    }
    attempt.hasFailed = true;
    if (error instanceof PermanentException) {
      window.recordAnswer(attempt.windowOffset, nowNanos);
      call.lastError = error;
    }
    if (call.lastError instanceof PermanentException refusal) {
      // A hedged attempt is probably refused too, which makes the outcome known.
      if (!call.mayBeApplied() || call.inFlightCount == 0) {
        pendingCalls.failCall(attempt.batch, call, refusal);
      }
      return;
    }
    if (attempt.batch.getRemainingNanos(nowNanos) <= 0) {
      return; // The timer reports the previous error, which says more than the expiry.
    }
    call.lastError = error;
    if (attempt.isSuperseded) {
      return;
    }
    boolean isOverload = error.getCode() == ErrorCode.ERROR_CODE_OVERLOADED;
    if (isOverload && !isWaiting(attempt.batch)) {
      window.recordOverload();
    }
    // Shedding a change that another attempt may have applied would make its outcome unknown.
    if (isOverload
        && retries.recordOverload(attempt.batch, nowNanos)
        && call.isSheddable
        && !call.mayBeApplied()) {
      pendingCalls.failCall(attempt.batch, call, error);
      return;
    }
    if (attempt.retry == null || !attempt.retry.acceptsCalls()) {
      attempt.retry = addRetry(attempt, isOverload, nowNanos);
    }
    retries.addCall(attempt.retry, call);
  }

  /** Skips the ticks that a response of {@code node} has made unnecessary. */
  final void postponeTick(NodeConnection node) {
    attemptsByNode.values().removeIf(Set::isEmpty);
    if (!needsTick()) {
      tickTask.stop();
      long delayNanos = getIdleTickDelayNanos(node.getHealth());
      if (delayNanos > 0) {
        tickTask.startAfter(delayNanos);
      }
    } else {
      scheduleTick();
    }
  }

  /** Reads need no tick before one of their nodes is due for a probe, or becomes unresponsive. */
  private void scheduleTick() {
    if (isWaitingForWindow || !retries.isEmpty() || policy.isChange()) {
      tickTask.start();
      return;
    }
    long nowNanos = System.nanoTime();
    long delayNanos = Long.MAX_VALUE;
    for (Map.Entry<NodeConnection, Set<Attempt<C>>> entry : attemptsByNode.entrySet()) {
      if (!entry.getValue().isEmpty()) {
        long sentNanos = entry.getValue().iterator().next().sentNanos;
        delayNanos =
            Math.min(
                delayNanos, entry.getKey().getHealth().getCheckDelayNanos(nowNanos, sentNanos));
      }
    }
    if (delayNanos <= TICK_INTERVAL.toNanos()) {
      tickTask.start();
    } else if (delayNanos != Long.MAX_VALUE) {
      tickTask.postpone(delayNanos);
    }
  }

  /** A read that awaits one responsive node needs no tick before that node counts as silent. */
  private void startTick() {
    NodeHealth health =
        awaitsOnlyOneNode() ? attemptsByNode.keySet().iterator().next().getHealth() : null;
    if (health != null && health.isResponsive() && !policy.isChange()) {
      tickTask.startAfter(health.getAllowedSilenceNanos());
    } else {
      scheduleTick();
    }
  }

  private boolean awaitsOnlyOneNode() {
    return !isWaitingForWindow && retries.isEmpty() && attemptsByNode.size() == 1;
  }

  final void runOnIoThread(Runnable task) {
    if (cluster.isIoThread()) {
      task.run();
    } else {
      cluster.execute(task);
    }
  }

  /** Returns the calls that have their locks. Each of the others is sent when it gets them. */
  private List<C> deferCalls(Batch<C> batch, List<C> calls) {
    List<C> readyCalls = new ArrayList<>(calls.size());
    for (C call : calls) {
      if (call.locks == null || call.locks.acquisition.isDone()) {
        readyCalls.add(call);
      } else {
        call.lastError = deferral;
        var unused =
            call.locks.acquisition.thenRunAsync(
                () -> {
                  call.lastError = null;
                  sendCalls(batch, Batch.selectUnfinished(List.of(call)), AttemptHistory.EMPTY);
                },
                cluster::execute);
      }
    }
    return readyCalls;
  }

  /** A change needs the topology's revision, and its cluster uid. */
  private boolean canSend() {
    return cluster.getSelector().hasNode() && (cluster.hasTopology() || !policy.isChange());
  }

  private List<NodeConnection> rankNodes(AttemptHistory history, long nowNanos) {
    return cluster
        .getSelector()
        .rankNodes(history.failedNodes(), history.findOccupiedNodes(), nowNanos);
  }

  /**
   * Returns true for a change that {@code node} would probably refuse only after the deadline. That
   * attempt would turn a definite refusal into an unknown outcome.
   */
  private boolean isRetryFutile(
      Batch<C> batch, List<C> calls, AttemptHistory history, NodeConnection node, long nowNanos) {
    boolean isUntried = !history.failedNodes().isEmpty() && !history.failedNodes().contains(node);
    return policy.isChange()
        && history.failureLatencyNanos() > 0
        && !(isUntried && node.getHealth().isResponsive())
        && batch.getRemainingNanos(nowNanos)
            < 2 * history.failureLatencyNanos() + REFUSAL_MARGIN_NANOS
        && calls.stream().noneMatch(Call::mayBeApplied);
  }

  private RetryQueue.Retry<C> addRetry(Attempt<C> attempt, boolean isOverload, long nowNanos) {
    if (!isOverload) {
      attempt.node.getHealth().sendProbe(nowNanos);
      cluster.refreshTopology();
    }
    // Any other node would only forward a change to the same overloaded leader.
    boolean avoidsNode = !(isOverload && policy.isChange());
    AttemptHistory history =
        attempt.history.addFailure(attempt.node, avoidsNode, nowNanos - attempt.sentNanos);
    tickTask.start();
    return retries.addRetry(attempt.batch, history, isOverload, nowNanos);
  }

  private boolean tick() {
    long nowNanos = System.nanoTime();
    budget.advanceTime(nowNanos);
    if (!canSend()) {
      return false; // onChange starts the timer again.
    }
    attemptsByNode.values().removeIf(Set::isEmpty);
    List.copyOf(attemptsByNode.keySet()).forEach(node -> checkNode(node, nowNanos));
    retries.sendRetries(nowNanos, this::sendCalls);
    window.reopenIfStalled(nowNanos);
    resumeSending();
    if (needsTick()) {
      scheduleTick();
    }
    return false;
  }

  private boolean needsTick() {
    return isWaitingForWindow || !attemptsByNode.isEmpty() || !retries.isEmpty();
  }

  private void resumeSending() {
    if (isWaitingForWindow && window.isOpen()) {
      isWaitingForWindow = false;
      cluster.execute(this::sendSubmissions);
    }
  }

  /** Hedges the stalled attempts of a node. They stay outstanding, and the first answer wins. */
  private void checkNode(NodeConnection node, long nowNanos) {
    Set<Attempt<C>> attempts = getAttempts(node);
    NodeHealth health = node.getHealth();
    health.checkProgress(nowNanos, attempts.iterator().next().sentNanos);
    boolean isUnresponsive = health.isUnresponsiveFor(policy.hedgeDelay().toNanos(), nowNanos);
    for (int count = Math.min(attempts.size(), MAX_HEDGES_PER_TICK); count > 0; count--) {
      Attempt<C> attempt = attempts.iterator().next();
      if (isMisrouted(attempt, nowNanos)) {
        attempt.hasFailed = true;
      } else if (!isUnresponsive) {
        return;
      }
      if (!retries.hasBudget(nowNanos)) {
        return;
      }
      attempts.remove(attempt);
      if (attempts.size() >= budget.getTokenCount() && margin.isTooLate(attempt.batch, nowNanos)) {
        continue;
      }
      AttemptHistory history = attempt.history.addHedge(attempt);
      if (hasResponsiveNode(history, nowNanos)) {
        List<C> calls = attempt.getUnansweredCalls();
        retries.takeBudget(calls.size(), nowNanos);
        attempt.isSuperseded = true;
        sendCalls(attempt.batch, calls, history);
      } else {
        attempts.add(attempt); // The next tick examines the next attempt.
        return;
      }
    }
  }

  private boolean hasResponsiveNode(AttemptHistory history, long nowNanos) {
    List<NodeConnection> rankedNodes = rankNodes(history, nowNanos);
    return !rankedNodes.isEmpty() && rankedNodes.get(0).getHealth().isResponsive();
  }

  private @Nullable C takeCall(Attempt<C> attempt, int index) {
    C call = attempt.takeCall(index);
    if (call != null) {
      call.inFlightCount--;
    }
    if (attempt.isAnswered()) {
      closeAttempt(attempt);
    }
    return call;
  }

  private void closeBatch(Batch<C> batch) {
    for (Attempt<C> attempt : List.copyOf(batch.attempts)) {
      long nowNanos = System.nanoTime();
      if (batch.getRemainingNanos(nowNanos) <= 0 && attempt.node.getHealth().isResponsive()) {
        margin.recordTimeout(attempt, nowNanos);
      }
      closeAttempt(attempt);
    }
  }

  private void closeAttempt(Attempt<C> attempt) {
    if (attempt.batch.attempts.remove(attempt)) {
      getAttempts(attempt.node).remove(attempt);
      attempt.closeListener.run();
    }
  }

  private Set<Attempt<C>> getAttempts(NodeConnection node) {
    return attemptsByNode.computeIfAbsent(node, unused -> new LinkedHashSet<>());
  }
}
