package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.api.Session;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.worker.ResultList;
import dev.factd.core.repair.worker.WorkRequests;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.root.Pacing;
import dev.factd.core.shard.ShardReplica;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Routes the messages of one worker's stream to this node's shard leaders. */
final class WorkStream implements Session<WorkRequest> {
  private static final int RESUME_FEATURE_LEVEL = 1;

  private final LocalShards shards;
  private final EventLoop loop;
  private final Sink<WorkResponse> sink;
  private final HeapBudgets budgets;
  private final Pacing pacing;
  private final IntSupplier featureLevel;
  private final DefiningReads definingReads;
  private @Nullable WorkerSession session;
  private boolean isClosed;

  WorkStream(
      LocalShards shards,
      EventLoop loop,
      HeapBudgets budgets,
      DefiningReads definingReads,
      Pacing pacing,
      IntSupplier featureLevel,
      Sink<WorkResponse> sink) {
    this.definingReads = definingReads;
    this.pacing = pacing;
    this.featureLevel = featureLevel;
    this.shards = shards;
    this.loop = loop;
    this.budgets = budgets;
    this.sink = sink;
  }

  @Override
  public void receiveRequest(WorkRequest request) {
    if (isClosed) {
      return;
    }
    if (request.getIsInterrupted()) {
      closeSession(false);
      return;
    }
    try {
      if (request.hasResume()) {
        resumeSession(request);
        return;
      }
      Requests.require(
          request.hasHello() == (session == null), "hello must be in the first message only");
      List<ResultList> batches = WorkRequests.readResults(request);
      WorkerSession worker = session != null ? session : openSession(request.getHello());
      worker.recordMessage(loop.getNanoTime());
      if (worker.recordLimits(request)) {
        shards.runOnLeaders(leader -> leader.getRepairs().onCapacityChange(worker));
      }
      request.getStartsList().forEach(start -> routeStart(worker, start));
      batches.forEach(batch -> routeResults(worker, batch));
      request.getReadsList().forEach(read -> routeRead(worker, read));
    } catch (RequestException e) {
      close();
      sink.fail(e);
    }
  }

  private void resumeSession(WorkRequest request) {
    Requests.require(
        session == null
            && request.equals(WorkRequest.newBuilder().setResume(request.getResume()).build()),
        "resume must be the only field of the first message");
    Requests.require(
        featureLevel.getAsInt() >= RESUME_FEATURE_LEVEL,
        "resume needs feature level " + RESUME_FEATURE_LEVEL);
    session = shards.getWorkerSessions().resumeSession(request.getResume(), sink);
    session.recordMessage(loop.getNanoTime());
  }

  private WorkerSession openSession(WorkerHello hello) {
    Requests.checkBatch("functions", hello.getFunctionsCount(), hello);
    Requests.checkPrefix("worker_name", hello.getWorkerName());
    hello.getFunctionsList().forEach(offer -> Requests.checkKey("function", offer.getFunction()));
    Requests.require(
        hello.getFunctionsList().stream().map(FunctionOffer::getVersion).allMatch(v -> v > 0),
        "a function version must be between 1 and " + Integer.MAX_VALUE);
    WorkerSession worker =
        new WorkerSession(hello, sink, pacing::getBatchIntervalNanos, loop.getNanoTime());
    session = worker;
    shards.getWorkerSessions().addSession(worker, budgets);
    shards.runOnLeaders(leader -> leader.getRepairs().addWorker(worker));
    return worker;
  }

  private void routeResults(WorkerSession worker, ResultList batch) {
    long byteCount = 0;
    for (int index = 0; index < batch.getCount(); index++) {
      Requests.require(
          batch.moveTo(index).getKind() != ResultKind.UNRECOGNIZED, "a result has an unknown kind");
      byteCount += batch.getValueLength() + 128;
    }
    ShardReplica replica = shards.getReplica(batch.getShard());
    if (replica == null) {
      worker.sink.sendResponse(createRefusal(batch));
      return;
    }
    long amount = byteCount + 128;
    if (!budgets.tryAcquireResults(amount)) {
      discardResults(worker, replica, batch);
      return;
    }
    long arrivalNanos = worker.getLastMessageNanos();
    replica.runAsConfirmedLeader(
        leader -> {
          budgets.releaseResults(amount);
          leader.getRepairs().receiveResults(worker, batch, arrivalNanos);
        },
        _ -> {
          budgets.releaseResults(amount);
          discardResults(worker, replica, batch);
        });
  }

  /** The facts run again. No value waits in the shard loop's queue meanwhile. */
  private void discardResults(WorkerSession worker, ShardReplica replica, ResultList batch) {
    WorkResponse refusal = createRefusal(batch);
    batch.dropValues();
    replica.runAsLeader(leader -> leader.getRepairs().discardResults(worker, batch));
    worker.sink.sendResponse(refusal);
  }

  private static WorkResponse createRefusal(ResultList batch) {
    OutcomeBatch.Builder outcomes =
        OutcomeBatch.newBuilder().setShard(batch.getShard()).setTerm(batch.getTerm());
    for (int index = 0; index < batch.getCount(); index++) {
      outcomes
          .addCounters(batch.moveTo(index).getCounter())
          .addOutcomes(Outcome.OUTCOME_NOT_LEADER);
      outcomes.addVersions(0);
    }
    return WorkResponse.newBuilder().addOutcomes(outcomes).build();
  }

  private void routeStart(WorkerSession worker, RunStart start) {
    ShardReplica replica = shards.getReplica(start.getShard());
    if (replica != null) {
      replica.runAsLeader(leader -> leader.getRepairs().receiveStart(worker, start));
    }
  }

  private void routeRead(WorkerSession worker, ReadRequest read) {
    Requests.require(
        read.getKeysCount() > 0 || worker.hello.getReportsStarts(), "a read has no keys");
    Requests.checkLimit(
        "the size of a read in bytes", read.getSerializedSize(), Limits.MAX_MESSAGE_BYTES / 2);
    Requests.checkInputs(read.getKeysList());
    Runnable refuse = () -> worker.answerRead(read, Outcome.OUTCOME_NOT_LEADER);
    ShardReplica replica = shards.getReplica(read.getShard());
    if (replica == null) {
      refuse.run();
    } else if (read.getDefinitionsCount() > 0) {
      definingReads.serveRead(replica, worker, read, refuse);
    } else {
      replica.runAsLeader(leader -> leader.getRepairs().receiveRead(worker, read), refuse);
    }
  }

  @Override
  public void close() {
    closeSession(true);
  }

  private void closeSession(boolean mayHaveCrashed) {
    isClosed = true;
    WorkerSession worker = session;
    if (worker != null && shards.getWorkerSessions().removeSession(worker, sink)) {
      shards.runOnLeaders(leader -> leader.getRepairs().removeWorker(worker, mayHaveCrashed));
    }
  }
}
