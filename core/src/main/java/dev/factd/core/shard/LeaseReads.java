package dev.factd.core.shard;

import dev.factd.core.fact.InputRef;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.WorkResponse;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Serves the reads of inputs that a lease did not carry, and parks a task on a stale one. */
final class LeaseReads {
  // Keeps a burst of reads below the limit of a stream's unsent responses.
  private static final long MAX_WORKER_BYTES = WorkerLink.MAX_LEASED_BYTES * 3 / 2;

  private final ShardLeader leader;

  LeaseReads(ShardLeader leader) {
    this.leader = leader;
  }

  void receiveRead(WorkerSession session, ReadRequest request) {
    long now = leader.loop.getNanoTime();
    ActiveLease lease = leader.leases.findLive(request.getTerm(), request.getCounter(), now);
    if (lease == null || lease.offer.worker.session != session) {
      Outcome cause = leader.leases.findEndCause(request.getTerm(), request.getCounter());
      session.sink.sendResponse(
          createRefusal(
              request, Objects.requireNonNullElse(cause, Outcome.OUTCOME_TOKEN_SUPERSEDED)));
      return;
    }
    lease.pendingRead = request;
    Computation read = lease.computation.withoutInputs(request.getUnreadIndexesList());
    if (read.inputs().size() + request.getKeysCount() > Limits.MAX_DIRECT_INPUT_COUNT
        || lease.computation.inputs().size() > 2 * Limits.MAX_DIRECT_INPUT_COUNT) {
      String message = "the function read more than " + Limits.MAX_DIRECT_INPUT_COUNT + " inputs";
      leader.commits.failLease(lease, read, message, Outcome.OUTCOME_LIMIT_EXCEEDED);
    } else {
      serveRead(lease, request);
    }
  }

  /** A watch of the lease's task has answered. */
  void resumeRead(ActiveLease lease) {
    if (lease.pendingRead != null && !lease.isResumeQueued) {
      lease.isResumeQueued = true;
      leader.execute(
          () -> {
            lease.isResumeQueued = false;
            if (lease.pendingRead != null) {
              serveRead(lease, lease.pendingRead);
            }
          });
    }
  }

  private void serveRead(ActiveLease lease, ReadRequest request) {
    List<ResolvedInput> inputs = new ArrayList<>();
    LongSet missing = new LongOpenHashSet(0);
    boolean isAwaitingAnswer = false;
    long byteCount = 0;
    for (InputKey key : request.getKeysList()) {
      InputRef ref = InputRef.of(key);
      ResolvedInput input = leader.inputs.resolve(lease.task, ref);
      if (input == null) {
        missing.add(ref.getHash());
        isAwaitingAnswer |= leader.inputs.watch(lease.task, ref).status == null;
      } else if (byteCount < LeaseTable.MAX_ATTACHED_BYTES) {
        inputs.add(input);
        byteCount += input.getByteCount();
      }
    }
    // Such inputs count as attached. If the worker has no room for them, a later lease carries
    // them.
    boolean isAttachable = lease.attachedBytes < LeaseTable.MAX_ATTACHED_BYTES;
    if (missing.isEmpty() && !(isAttachable && lease.offer.worker.leasedBytes > MAX_WORKER_BYTES)) {
      if (isAttachable) {
        lease.attachedBytes += byteCount;
        lease.offer.worker.leasedBytes += byteCount;
      }
      lease.pendingRead = null;
      lease.computation.inputs().addAll(inputs);
      ReadResponse.Builder response = createResponse(request, Outcome.OUTCOME_ACCEPTED);
      inputs.forEach(input -> response.addInputs(input.toMessage()));
      lease.offer.worker.session.sink.sendResponse(
          WorkResponse.newBuilder().addReads(response).build());
    } else if (!isAwaitingAnswer) {
      parkTask(lease, request, missing);
    }
  }

  private void parkTask(ActiveLease lease, ReadRequest request, LongSet missing) {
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
      leader.tasks.recordAttempt(task, read, missing);
    }
    leader.leases.release(lease, Outcome.OUTCOME_PARKED);
  }

  /** Answers the pending read of a lease that has ended. */
  void abortRead(ActiveLease lease, Outcome cause) {
    if (lease.pendingRead != null) {
      lease.offer.worker.session.sink.sendResponse(createRefusal(lease.pendingRead, cause));
      lease.pendingRead = null;
    }
  }

  static WorkResponse createRefusal(ReadRequest request, Outcome cause) {
    return WorkResponse.newBuilder().addReads(createResponse(request, cause)).build();
  }

  private static ReadResponse.Builder createResponse(ReadRequest request, Outcome outcome) {
    return ReadResponse.newBuilder()
        .setShard(request.getShard())
        .setTerm(request.getTerm())
        .setCounter(request.getCounter())
        .setOutcome(outcome);
  }
}
