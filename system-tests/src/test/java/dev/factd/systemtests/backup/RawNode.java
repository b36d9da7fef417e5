package dev.factd.systemtests.backup;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.function.Predicate;

/** Calls one node without the SDKs, which would drop an old lease and replace an old WriteId. */
final class RawNode implements AutoCloseable {
  private final ManagedChannel channel;
  private final FactdGrpc.FactdBlockingV2Stub stub;
  private final BlockingClientCall<WorkRequest, WorkResponse> workCall;

  /** Announces a worker for {@code function}, which has no capacity yet. */
  RawNode(String endpoint, String function) throws StatusException, InterruptedException {
    channel = Grpc.newChannelBuilder(endpoint, InsecureChannelCredentials.create()).build();
    stub = FactdGrpc.newBlockingV2Stub(channel).withDeadlineAfter(Backups.TIMEOUT);
    workCall = stub.work();
    WorkerHello.Builder hello =
        WorkerHello.newBuilder()
            .setWorkerName("raw")
            .addFunctions(FunctionOffer.newBuilder().setFunction(function).setVersion(1));
    workCall.write(WorkRequest.newBuilder().setHello(hello).build());
  }

  WriteResponse sendWrite(WriteRequest request) throws StatusException {
    return stub.write(request);
  }

  LeaseBatch claimLease() throws StatusException, InterruptedException {
    workCall.write(WorkRequest.newBuilder().setCapacityPerShard(1).build());
    return readUntil(response -> response.getLeasesCount() > 0).getLeases(0);
  }

  Outcome commitLease(LeaseBatch batch, String value) throws StatusException, InterruptedException {
    Result.Builder result =
        Result.newBuilder()
            .setCounter(batch.getLeases(0).getCounter())
            .setFactId(batch.getLeases(0).getFactId())
            .setValue(Backups.toBytes(value));
    ResultBatch.Builder results =
        ResultBatch.newBuilder()
            .setShard(batch.getShard())
            .setTerm(batch.getTerm())
            .addResults(result);
    workCall.write(WorkRequest.newBuilder().addResults(results).build());
    return readUntil(response -> response.getOutcomesCount() > 0).getOutcomes(0).getOutcomes(0);
  }

  private WorkResponse readUntil(Predicate<WorkResponse> condition)
      throws StatusException, InterruptedException {
    WorkResponse response = workCall.read();
    while (!condition.test(response)) {
      response = workCall.read();
    }
    return response;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
