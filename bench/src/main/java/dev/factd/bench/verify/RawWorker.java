package dev.factd.bench.verify;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Work streams to several nodes, without the rules that the SDK follows. Owned by one thread. */
final class RawWorker implements AutoCloseable {
  /** A lease, and the stream on which it arrived. */
  record Claim(int streamIndex, int shard, long term, Lease lease) {}

  private final List<StreamObserver<WorkRequest>> streams = new ArrayList<>();
  private final BlockingQueue<Claim> claims = new LinkedBlockingQueue<>();
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final String key;

  /** Ignores the leases of facts other than {@code key}. */
  RawWorker(List<ManagedChannel> channels, WorkerHello hello, int capacity, String key) {
    this.key = key;
    for (ManagedChannel channel : channels) {
      streams.add(FactdGrpc.newStub(channel).work(new ResponseObserver(streams.size())));
      streams
          .getLast()
          .onNext(WorkRequest.newBuilder().setHello(hello).setCapacityPerShard(capacity).build());
    }
  }

  @Nullable Claim pollClaim(Duration timeout) throws InterruptedException {
    return claims.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  void sendHeartbeat(Claim claim) {
    streams.get(claim.streamIndex()).onNext(WorkRequest.getDefaultInstance());
  }

  /** Returns null if no outcome arrives within {@code timeout}. */
  @Nullable Outcome sendCommit(Claim claim, long term, Duration timeout)
      throws InterruptedException {
    WorkRequest.Builder request = WorkRequest.newBuilder();
    request
        .addResultsBuilder()
        .setShard(claim.shard())
        .setTerm(term)
        .addResultsBuilder()
        .setCounter(claim.lease().getCounter())
        .setFactId(claim.lease().getFactId());
    streams.get(claim.streamIndex()).onNext(request.build());
    return outcomes.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    streams.forEach(stream -> stream.onError(new CancellationException()));
  }

  /** After the end of a stream, the poll for its next message times out. */
  private final class ResponseObserver implements StreamObserver<WorkResponse> {
    private final int streamIndex;

    ResponseObserver(int streamIndex) {
      this.streamIndex = streamIndex;
    }

    @Override
    public void onNext(WorkResponse response) {
      response.getOutcomesList().forEach(batch -> outcomes.addAll(batch.getOutcomesList()));
      for (LeaseBatch batch : response.getLeasesList()) {
        batch.getLeasesList().stream()
            .filter(lease -> lease.getKey().equals(key))
            .forEach(
                lease ->
                    claims.add(new Claim(streamIndex, batch.getShard(), batch.getTerm(), lease)));
      }
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
