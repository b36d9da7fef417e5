package dev.factd.core.repair;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.GuardedInputException;
import dev.factd.core.repair.input.ImportRefusedException;
import dev.factd.core.repair.input.InputBuffer;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.input.ResolvedInput;
import dev.factd.core.repair.worker.WorkerLink;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.wire.InputStatus;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves the reads of inputs that a lease did not carry, and parks a task on a stale one. */
final class LeaseReads {
  // Bounds the inputs that a worker holds for one shard.
  private static final long MAX_WORKER_BYTES = WorkerLink.MAX_LEASED_BYTES * 3 / 2;

  /**
   * If no input arrives for this time, the task waits without its slot. Each such timeout doubles
   * the task's next one, since its function then starts again.
   */
  private static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MAX_TIMEOUT_DOUBLINGS = 10;

  /** The input facts that a read requests at once while their size is unknown. */
  private static final int FIRST_REQUEST_COUNT = 16;

  /**
   * Without the memory for an attempt, a task waits for its missing inputs as for hints, which ends
   * if they are blocked. After this many such runs it fails, so that it does not repeat them.
   */
  private static final int MAX_UNADMITTED_RUN_COUNT = 3;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final InputResolver resolver;
  private final InputSubscriber subscriber;
  private final RunAdmission runAdmission;
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  // The leases whose reads wait for capacity on their streams, or for an import. May hold leases
  // that
  // have ended.
  private final List<ActiveLease> pausedLeases = new ArrayList<>();

  LeaseReads(
      LeaderTerm term,
      TaskTable tasks,
      LeaseTable leases,
      InputResolver resolver,
      InputSubscriber subscriber,
      RunAdmission runAdmission) {
    this.term = term;
    this.tasks = tasks;
    this.leases = leases;
    this.resolver = resolver;
    this.subscriber = subscriber;
    this.runAdmission = runAdmission;
  }

  /** Answers the read if its lease has ended. */
  @Nullable ActiveLease findLeaseOrAnswer(WorkerSession session, ReadRequest request) {
    long now = term.loop().getNanoTime();
    ActiveLease lease = leases.findLive(request.getTerm(), request.getCounter(), now);
    if (lease != null && lease.offer.getSession().equals(session)) {
      return lease;
    }
    Outcome cause = leases.findEndCause(request.getTerm(), request.getCounter());
    session.answerRead(
        request, Objects.requireNonNullElse(cause, Outcome.OUTCOME_TOKEN_SUPERSEDED));
    return null;
  }

  /** A failure ends when a requested key changes after {@code baseRevision}. */
  void refuseDefinitions(
      WorkerSession session, ReadRequest request, long baseRevision, @Nullable String failure) {
    ActiveLease lease = findLeaseOrAnswer(session, request);
    if (lease == null) {
      return;
    }
    lease.takePendingRead();
    if (failure == null) {
      // The lease must not keep its slot: the shortage may last.
      recordRefusedRun(lease.task, describeRefusedRun(lease, request));
      session.answerRead(request, Outcome.OUTCOME_PARKED);
      leases.deferForMemory(lease, Outcome.OUTCOME_PARKED);
    } else {
      session.answerRead(request, Outcome.OUTCOME_DEFINITION_REFUSED);
      Computation read =
          describeRefusedRun(
              lease, request, hash -> Math.min(baseRevision, term.evidence().getVersion(hash)));
      leases.failLease(lease, read, failure, Outcome.OUTCOME_DEFINITION_REFUSED);
    }
  }

  private void recordRefusedRun(Task task, Computation read) {
    if (runAdmission.admitRun(task, read, 0) == null) {
      tasks.recordAbortedRun(task, read);
    } else {
      task.areReadsIncomplete = true;
    }
  }

  /** No change of a requested key supersedes the result, since the run has not seen its value. */
  private Computation describeRefusedRun(ActiveLease lease, ReadRequest request) {
    return describeRefusedRun(lease, request, _ -> Closure.MAX_VERSION);
  }

  /** For waits, listings and rollouts, the run depends on the keys of {@code request} too. */
  private Computation describeRefusedRun(
      ActiveLease lease, ReadRequest request, LongUnaryOperator versionFunction) {
    for (InputKey key : request.getKeysList()) {
      long hash = InputRef.of(key).getHash();
      closureBuilder.addEntry(hash, versionFunction.applyAsLong(hash));
    }
    return lease
        .computation
        .withoutInputs(request.getUnreadIndexesList())
        .withRequestedKeys(closureBuilder.takeClosure());
  }

  void receiveRead(WorkerSession session, ReadRequest request) {
    ActiveLease lease = findLeaseOrAnswer(session, request);
    if (lease == null) {
      return;
    }
    long now = term.loop().getNanoTime();
    lease.takePendingRead();
    if (request.getKeysCount() == 0) {
      lease.recordStart(now);
      session.answerRead(request, Outcome.OUTCOME_ACCEPTED);
      return;
    }
    Computation read = lease.computation.withoutInputs(request.getUnreadIndexesList());
    if (read.inputs().getCount() + request.getKeysCount() > Limits.MAX_DIRECT_INPUT_COUNT
        || lease.computation.inputs().getCount() > 2 * Limits.MAX_DIRECT_INPUT_COUNT) {
      String message = "the function read more than " + Limits.MAX_DIRECT_INPUT_COUNT + " inputs";
      session.answerRead(request, Outcome.OUTCOME_LIMIT_EXCEEDED);
      leases.failLease(
          lease, describeRefusedRun(lease, request), message, Outcome.OUTCOME_LIMIT_EXCEEDED);
    } else {
      lease.pendingRead = new PendingRead(request, now);
      advanceRead(lease);
    }
  }

  /**
   * Adds the inputs that are available to the lease's read, in order, and then answers it or waits
   * for the next one. That input is added as it arrives, so no eviction of copies stops the read.
   */
  private void advanceRead(ActiveLease lease) {
    PendingRead read = Objects.requireNonNull(lease.pendingRead);
    long now = term.loop().getNanoTime();
    if (!lease.offer.getSession().sink.hasCapacity()) {
      pauseRead(lease, read, now);
      return;
    }
    while (!read.isComplete()) {
      InputRef next = InputRef.of(read.request.getKeys(read.inputs.getCount()));
      ResolvedInput input;
      try {
        input = resolver.resolveInput(next);
      } catch (RequestException _) {
        parkTask(lease, read.request, List.of());
        return;
      } catch (GuardedInputException _) {
        parkTask(lease, read.request, List.of(next));
        return;
      } catch (ImportRefusedException e) {
        if (e.isTemporary()) {
          pauseRead(lease, read, now);
        } else {
          lease.takePendingRead();
          lease.offer.getSession().answerRead(read.request, Outcome.OUTCOME_LIMIT_EXCEEDED);
          leases.failForMemory(
              lease,
              describeRefusedRun(lease, read.request),
              "the closures of the inputs",
              e.getReason());
        }
        return;
      }
      if (input == null) {
        awaitInput(lease, read, next);
        return;
      }
      read.addInput(input, now);
      resolver.releaseInput();
    }
    sendInputs(lease, read);
  }

  private void pauseRead(ActiveLease lease, PendingRead read, long now) {
    read.closeWait();
    read.progressNanos = now;
    pausedLeases.add(lease);
  }

  private void awaitInput(ActiveLease lease, PendingRead read, InputRef next) {
    Predicate<RequestedInput> isNext = input -> input.getRef().getHash() == next.getHash();
    RequestedInput requested = read.wait == null ? null : read.wait.advance(isNext);
    // If the first input of a wait has arrived and cannot be resolved, it is stale again.
    if (requested == null && (read.wait == null || read.waitStartIndex < read.inputs.getCount())) {
      requested = requestInputs(lease, read, next).advance(isNext);
    }
    if (requested == null || requested.getStatus() != InputStatus.INPUT_STATUS_UNKNOWN) {
      parkTask(lease, read.request, findMissingInputs(read, Integer.MAX_VALUE));
    }
  }

  /** Requests {@code next}, and as many later inputs as will probably fit into the response. */
  private InputWait requestInputs(ActiveLease lease, PendingRead read, InputRef next) {
    long meanBytes =
        read.wait == null
            ? lease.meanReadBytes
            : read.inputs.getAttachedBytes() / read.inputs.getCount();
    long count =
        meanBytes == 0
            ? FIRST_REQUEST_COUNT
            : Math.ceilDiv(
                InputBuffer.MAX_ATTACHED_BYTES - read.inputs.getAttachedBytes(), meanBytes);
    InputWait wait = new InputWait(subscriber, lease.task.isAwaited, () -> advanceRead(lease));
    // The local replica may have received it since, but the wait must begin with it.
    wait.addInput(next, lease.task.readLevel, true);
    findMissingInputs(read, count).stream()
        .filter(input -> !InputRef.KEY_EQUALITY.equals(input, next))
        .forEach(input -> wait.addInput(input, lease.task.readLevel, true));
    // Closed last, so that a request that both waits have stays open.
    read.closeWait();
    read.wait = wait;
    read.waitStartIndex = read.inputs.getCount();
    return wait;
  }

  /** Returns the facts that this node lacks, among the next {@code keyCount} keys of the read. */
  private List<InputRef> findMissingInputs(PendingRead read, long keyCount) {
    return read.request.getKeysList().stream()
        .skip(read.inputs.getCount())
        .limit(keyCount)
        .map(InputRef::of)
        .filter(input -> input.isFact() && isMissing(input))
        .toList();
  }

  private boolean isMissing(InputRef fact) {
    try {
      return resolver.resolveInput(fact) == null;
    } catch (ImportRefusedException _) {
      return false;
    }
  }

  private void sendInputs(ActiveLease lease, PendingRead read) {
    // Such inputs count as attached. If the worker has no capacity for them, a later lease has
    // them.
    if (lease.attachedBytes < InputBuffer.MAX_ATTACHED_BYTES) {
      if (lease.offer.getWorker().getLeasedBytes() > MAX_WORKER_BYTES) {
        parkTask(lease, read.request, List.of());
        return;
      }
      lease.addAttachedBytes(read.inputs.getAttachedBytes());
    }
    lease.takePendingRead();
    lease.meanReadBytes = read.inputs.getAttachedBytes() / read.inputs.getCount();
    leases.addInputs(lease, read.inputs.getInputs());
    lease
        .offer
        .getSession()
        .answerRead(read.request, Outcome.OUTCOME_ACCEPTED, read.inputs.getMessage());
  }

  /** {@code missing} has the requested facts that this node lacks, or one guarded record. */
  private void parkTask(ActiveLease lease, ReadRequest request, List<InputRef> missing) {
    lease.takePendingRead();
    Task task = lease.task;
    Computation read = describeRefusedRun(lease, request);
    boolean isGuarded = !missing.isEmpty() && !missing.getFirst().isFact();
    if (task.history != null) {
      task.history.undefinedInputHash = task.history.retriedInputHash;
    }
    LongSet seen = new LongOpenHashSet();
    List<InputRef> hints = new ArrayList<>();
    addHints(read.getInputRefs(), seen, hints);
    List<InputRef> requested = request.getKeysList().stream().map(InputRef::of).toList();
    addHints(requested, seen, hints);
    // Inputs that were attached and not yet read are probably read later.
    addHints(lease.computation.getInputRefs(), seen, hints);
    tasks.setHints(task, List.copyOf(hints));
    MemoryAdmission.Refusal refusal =
        lease.isSuperseded ? null : runAdmission.admitRun(task, read, missing.size());
    if (!lease.isSuperseded && refusal == null) {
      tasks.recordAttempt(task, read, missing.isEmpty() || isGuarded ? missing : requested);
      // A change that was processed during the run causes no further check.
      tasks.dropStaleAttempt(task);
    } else if (lease.isSuperseded && isGuarded) {
      // No further run follows until the guard ends, so waits and listings need these reads.
      recordRefusedRun(task, read);
    }
    lease.offer.getSession().answerRead(request, Outcome.OUTCOME_PARKED);
    if (refusal == null || countUnadmittedRuns(task, missing) < MAX_UNADMITTED_RUN_COUNT) {
      leases.releaseLease(lease, Outcome.OUTCOME_PARKED);
      if (isGuarded && task.attempt == null) {
        // The run is superseded, and under churn so would the next one be.
        tasks.setState(task, Task.State.GUARDED);
        tasks.recordGuardedChange();
      }
    } else if (refusal.isTemporary() || isGuarded) {
      leases.deferForMemory(lease, Outcome.OUTCOME_PARKED);
    } else {
      leases.failForMemory(
          lease, read, "the inputs of a run that waits for an input fact", refusal.reason());
    }
  }

  private static void addHints(List<InputRef> inputs, LongSet seenHashes, List<InputRef> hints) {
    for (InputRef input : inputs) {
      if (hints.size() < Limits.MAX_DIRECT_INPUT_COUNT && seenHashes.add(input.getHash())) {
        hints.add(input);
      }
    }
  }

  /** Counts a run that left no attempt. Returns how many in a row have lacked the same input. */
  private static int countUnadmittedRuns(Task task, List<InputRef> missing) {
    if (missing.isEmpty()) {
      return 0;
    }
    LeaseHistory history = task.getOrCreateHistory();
    if (history.unadmittedInputHash != missing.getFirst().getHash()) {
      history.unadmittedInputHash = missing.getFirst().getHash();
      history.unadmittedRunCount = 0;
    }
    return ++history.unadmittedRunCount;
  }

  void resumePausedReads() {
    List<ActiveLease> resumed = pausedLeases.stream().distinct().toList();
    pausedLeases.clear();
    resumed.stream().filter(lease -> lease.pendingRead != null).forEach(this::advanceRead);
  }

  void checkTimeouts(long now) {
    for (ActiveLease lease : leases.copyAll()) {
      PendingRead read = lease.pendingRead;
      int timeoutCount = lease.task.history == null ? 0 : lease.task.history.readTimeoutCount;
      if (read != null
          && now - read.progressNanos
              > READ_TIMEOUT_NANOS << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS)) {
        lease.task.getOrCreateHistory().readTimeoutCount++;
        parkTask(lease, read.request, findMissingInputs(read, Integer.MAX_VALUE));
      }
    }
  }
}
