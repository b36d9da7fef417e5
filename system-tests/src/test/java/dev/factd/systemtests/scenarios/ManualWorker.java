package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.systemtests.scenarios.Elections.requireSameTerms;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A worker on raw Work streams whose test decides every claim, read and result. Its leases last 10
 * s. A rejection after its term has ended throws {@link UnplannedElectionException}. One test
 * thread uses it; heartbeats have their own thread.
 */
final class ManualWorker implements AutoCloseable {
  /** A lease and the stream that it arrived on. */
  record Claim(int nodeId, int shard, long term, Lease lease) {}

  private final TestCluster cluster;
  private final Channels channels;
  private final List<StreamObserver<WorkRequest>> streams = new ArrayList<>();
  private final BlockingQueue<Claim> claims = new LinkedBlockingQueue<>();
  private final BlockingQueue<OutcomeBatch> outcomes = new LinkedBlockingQueue<>();
  private final BlockingQueue<ReadResponse> reads = new LinkedBlockingQueue<>();
  private final BackgroundLoop heartbeats;
  private volatile boolean isPaused;

  ManualWorker(TestCluster cluster, String function) {
    this.cluster = cluster;
    channels = new Channels(cluster);
    for (ManagedChannel channel : channels.getAll()) {
      streams.add(FactdGrpc.newStub(channel).work(new ResponseObserver(streams.size())));
    }
    WorkerHello.Builder hello = WorkerHello.newBuilder().setWorkerName("manual").setLeaseMs(10_000);
    hello.addFunctionsBuilder().setFunction(function).setVersion(1);
    broadcastRequest(WorkRequest.newBuilder().setHello(hello));
    heartbeats = new BackgroundLoop(Duration.ofMillis(100), this::sendHeartbeat);
  }

  /** Waits for a lease, and accepts no further one. */
  Claim claimLease() throws InterruptedException {
    broadcastRequest(WorkRequest.newBuilder().setCapacityPerShard(1));
    Claim claim = takeNext(claims);
    broadcastRequest(WorkRequest.newBuilder().setCapacityPerShard(0));
    return claim;
  }

  /** Stops the heartbeats for good. */
  void pauseHeartbeats() {
    isPaused = true;
  }

  /** Returns an evidence value from the lease's inputs, or else from the shard leader. */
  long readEvidence(Claim claim, String key) throws InterruptedException {
    for (Input input : claim.lease().getInputsList()) {
      if (input.getKey().equals(key)) {
        return decodeNumber(input.getValue());
      }
    }
    WorkRequest.Builder request = WorkRequest.newBuilder();
    request
        .addReadsBuilder()
        .setShard(claim.shard())
        .setTerm(claim.term())
        .setCounter(claim.lease().getCounter())
        .addKeys(InputKey.newBuilder().setKey(key));
    sendRequest(claim.nodeId(), request);
    ReadResponse response = takeNext(reads);
    assertThat(checkTerm(claim, response.getOutcome())).isEqualTo(OUTCOME_ACCEPTED);
    return decodeNumber(response.getInputs(0).getValue());
  }

  /** Sends one result and waits for its outcome. Only a commit uses {@code value}. */
  Outcome sendResult(Claim claim, ResultKind kind, long value) throws InterruptedException {
    return sendResult(claim, Result.newBuilder().setKind(kind).setValue(encodeNumber(value)));
  }

  Outcome sendResult(Claim claim, Result.Builder result) throws InterruptedException {
    WorkRequest.Builder request = WorkRequest.newBuilder();
    request
        .addResultsBuilder()
        .setShard(claim.shard())
        .setTerm(claim.term())
        .addResults(
            result.setCounter(claim.lease().getCounter()).setFactId(claim.lease().getFactId()));
    sendRequest(claim.nodeId(), request);
    return checkTerm(claim, takeNext(outcomes).getOutcomes(0));
  }

  /** An acceptance always reaches the test's assertions, since no election justifies one. */
  private Outcome checkTerm(Claim claim, Outcome outcome) {
    if (outcome != OUTCOME_ACCEPTED) {
      requireSameTerms(claim.term(), cluster.getLeaderTerm(claim.shard()));
    }
    return outcome;
  }

  @Override
  public void close() {
    heartbeats.close();
    channels.close();
  }

  private void sendHeartbeat() {
    if (!isPaused) {
      broadcastRequest(WorkRequest.newBuilder());
    }
  }

  private void broadcastRequest(WorkRequest.Builder request) {
    for (int nodeId = 0; nodeId < streams.size(); nodeId++) {
      sendRequest(nodeId, request);
    }
  }

  private synchronized void sendRequest(int nodeId, WorkRequest.Builder request) {
    streams.get(nodeId).onNext(request.build());
  }

  /** A stream that ends makes the test's next wait time out. */
  private final class ResponseObserver implements StreamObserver<WorkResponse> {
    private final int nodeId;

    ResponseObserver(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void onNext(WorkResponse response) {
      for (LeaseBatch batch : response.getLeasesList()) {
        for (Lease lease : batch.getLeasesList()) {
          claims.add(new Claim(nodeId, batch.getShard(), batch.getTerm(), lease));
        }
      }
      outcomes.addAll(response.getOutcomesList());
      reads.addAll(response.getReadsList());
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
