package dev.factd.core.repair;

import com.google.common.collect.Lists;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.InputWait;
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
import org.jspecify.annotations.Nullable;

/** Serves the reads of inputs that a lease did not carry, and parks a task on a stale one. */
final class LeaseReads {
  // Keeps a burst of reads below the limit of a stream's unsent responses.
  private static final long MAX_WORKER_BYTES = WorkerLink.MAX_LEASED_BYTES * 3 / 2;

  /** If an input's leader does not answer within this time, the task waits without its slot. */
  private static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final InputResolver resolver;
  private final InputSubscriber subscriber;

  LeaseReads(
      LeaderTerm term,
      TaskTable tasks,
      LeaseTable leases,
      InputResolver resolver,
      InputSubscriber subscriber) {
    this.term = term;
    this.tasks = tasks;
    this.leases = leases;
    this.resolver = resolver;
    this.subscriber = subscriber;
  }

  void receiveRead(WorkerSession session, ReadRequest request) {
    long now = term.loop().getNanoTime();
    ActiveLease lease = leases.findLive(request.getTerm(), request.getCounter(), now);
    if (lease == null || !lease.offer.getSession().equals(session)) {
      Outcome cause = leases.findEndCause(request.getTerm(), request.getCounter());
      session.answerRead(
          request, Objects.requireNonNullElse(cause, Outcome.OUTCOME_TOKEN_SUPERSEDED), List.of());
      return;
    }
    lease.takePendingRead();
    Computation read = lease.computation.withoutInputs(request.getUnreadIndexesList());
    if (read.inputs().size() + request.getKeysCount() > Limits.MAX_DIRECT_INPUT_COUNT
        || lease.computation.inputs().size() > 2 * Limits.MAX_DIRECT_INPUT_COUNT) {
      String message = "the function read more than " + Limits.MAX_DIRECT_INPUT_COUNT + " inputs";
      session.answerRead(request, Outcome.OUTCOME_LIMIT_EXCEEDED, List.of());
      leases.fail(lease, read, message, Outcome.OUTCOME_LIMIT_EXCEEDED);
    } else {
      serveRead(lease, request, null);
    }
  }

  /** {@code answered} is the wait that has just ended, or null on the first call. */
  private void serveRead(ActiveLease lease, ReadRequest request, @Nullable InputWait answered) {
    List<ResolvedInput> inputs = new ArrayList<>();
    List<InputRef> missing = new ArrayList<>(0);
    long byteCount = 0;
    for (InputKey key : request.getKeysList()) {
      InputRef ref = InputRef.of(key);
      ResolvedInput input = resolver.resolveInput(ref);
      if (input == null) {
        missing.add(ref);
      } else if (missing.isEmpty()) {
        inputs.add(input);
        byteCount += input.getByteCount();
        if (byteCount >= LeaseTable.MAX_ATTACHED_BYTES) {
          break;
        }
      }
    }
    // Delivered inputs may exceed the cache. The response then covers only the first keys.
    boolean wereDelivered = answered != null && answered.areAllDelivered();
    if (missing.isEmpty() || (wereDelivered && !inputs.isEmpty())) {
      sendInputs(lease, request, inputs, byteCount);
    } else if (answered == null) {
      requestInputs(lease, request, missing);
    } else if (wereDelivered && answered.getInputs().size() > 1) {
      requestInputs(lease, request, missing.subList(0, 1));
    } else {
      parkTask(lease, request, missing);
    }
  }

  private void sendInputs(
      ActiveLease lease, ReadRequest request, List<ResolvedInput> inputs, long byteCount) {
    // Such inputs count as attached. If the worker has no room for them, a later lease has them.
    if (lease.attachedBytes < LeaseTable.MAX_ATTACHED_BYTES) {
      if (lease.offer.getWorker().getLeasedBytes() > MAX_WORKER_BYTES) {
        parkTask(lease, request, List.of());
        return;
      }
      lease.addAttachedBytes(byteCount);
    }
    lease.computation.inputs().addAll(inputs);
    lease
        .offer
        .getSession()
        .answerRead(
            request, Outcome.OUTCOME_ACCEPTED, Lists.transform(inputs, ResolvedInput::toMessage));
  }

  private void requestInputs(ActiveLease lease, ReadRequest request, List<InputRef> missing) {
    InputWait wait =
        new InputWait(subscriber, lease.task.isAwaited, () -> resumeRead(lease, false));
    lease.pendingRead = new ActiveLease.PendingRead(request, wait, term.loop().getNanoTime());
    missing.forEach(input -> wait.addInput(input, lease.task.readLevel, true));
    resumeRead(lease, false);
  }

  private void resumeRead(ActiveLease lease, boolean isTimedOut) {
    ActiveLease.PendingRead read = Objects.requireNonNull(lease.pendingRead);
    if (isTimedOut
        || read.inputs().advance(input -> input.getStatus() == InputStatus.INPUT_STATUS_UNKNOWN)
            == null) {
      lease.takePendingRead();
      serveRead(lease, read.request(), read.inputs());
    }
  }

  private void parkTask(ActiveLease lease, ReadRequest request, List<InputRef> missing) {
    Task task = lease.task;
    Computation read = lease.computation.withoutInputs(request.getUnreadIndexesList());
    List<InputRef> hints = read.getInputRefs();
    request.getKeysList().forEach(key -> hints.add(InputRef.of(key)));
    // Inputs that were attached and not yet read are probably read later.
    hints.addAll(lease.computation.getInputRefs());
    LongSet seen = new LongOpenHashSet();
    task.hints =
        hints.stream()
            .filter(hint -> seen.add(hint.getHash()))
            .limit(Limits.MAX_DIRECT_INPUT_COUNT)
            .toList();
    if (!lease.isSuperseded) {
      tasks.recordAttempt(
          task, read, LongOpenHashSet.toSet(missing.stream().mapToLong(InputRef::getHash)));
      // A change that was processed during the run causes no further check.
      tasks.dropStaleAttempt(task);
    }
    lease.offer.getSession().answerRead(request, Outcome.OUTCOME_PARKED, List.of());
    leases.release(lease, Outcome.OUTCOME_PARKED);
  }

  void checkTimeouts(long now) {
    for (ActiveLease lease : leases.copyAll()) {
      if (lease.pendingRead != null && now - lease.pendingRead.startNanos() > READ_TIMEOUT_NANOS) {
        resumeRead(lease, true);
      }
    }
  }
}
