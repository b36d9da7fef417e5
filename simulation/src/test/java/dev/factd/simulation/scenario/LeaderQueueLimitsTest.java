package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Put;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The queues of docs/limits.md at a shard's leader. The requests bypass the oracle. */
class LeaderQueueLimitsTest {
  private static final ByteString PARAMETERS =
      ByteString.copyFrom(new byte[Limits.MAX_PARAMETER_BYTES]);

  private final List<RequestException> streamErrors = new ArrayList<>();
  private final WorkResponse.Builder responses = WorkResponse.newBuilder();

  @Test
  void definesWaitWhileThirtyTwoMebibytesAreUncommitted() {
    try (TestCluster context = new TestCluster(1)) {
      context.network.holdMessages(matchNode(SHARD_LEADER, SHARD_GROUP));

      // Each request has 4 MiB.
      List<CompletableFuture<DefineResponse>> defines =
          IntStream.range(0, 10)
              .mapToObj(index -> startDefine(context, index + "/", 64, PARAMETERS))
              .toList();
      context.runFor(200);

      assertThat(getLeaderStatus(context).getStaleCount()).isEqualTo(8 * 64);
      context.healNetwork();
      assertThat(defines).allMatch(define -> context.waitFor(define).getCreatedCount() == 64);
    }
  }

  @Test
  void leasesOfAStreamAreLimitedInNumber() {
    try (TestCluster context = new TestCluster(1)) {
      for (int index = 0; index < 5; index++) {
        context.waitFor(startDefine(context, index + "/", 14_000, ByteString.EMPTY));
      }

      openWorkSession(context);

      context.runFor(300);
      assertThat(getLeaderStatus(context).getLeaseCount()).isEqualTo(65_536);
    }
  }

  @Test
  void leasesOfAStreamAreLimitedInBytes() {
    try (TestCluster context = new TestCluster(1)) {
      for (int index = 0; index < 3; index++) {
        context.waitFor(startDefine(context, index + "/", 100, PARAMETERS));
      }

      openWorkSession(context);

      context.runFor(300);
      assertThat(getLeaderStatus(context).getLeaseCount()).isEqualTo(256);
    }
  }

  @Test
  void burstOfLargeReadsIsLimitedInBytes() {
    try (TestCluster context = new TestCluster(1)) {
      Put.Builder put =
          Put.newBuilder()
              .setKey("table")
              .setValue(ByteString.copyFromUtf8("0".repeat(Limits.MAX_VALUE_BYTES)));
      context.writeChange(Change.newBuilder().setPut(put).build());
      context.waitFor(startDefine(context, "quote/", 200, ByteString.EMPTY));
      Session<WorkRequest> session = openWorkSession(context);
      context.runFor(100);

      WorkRequest.Builder request = WorkRequest.newBuilder();
      for (LeaseBatch batch : responses.getLeasesList()) {
        for (Lease lease : batch.getLeasesList()) {
          request
              .addReadsBuilder()
              .setTerm(batch.getTerm())
              .setCounter(lease.getCounter())
              .addKeysBuilder()
              .setKey("table");
        }
      }
      session.receiveRequest(request.build());
      context.waitUntil(() -> responses.getReadsCount() == 200);

      assertThat(responses.getReadsList())
          .filteredOn(read -> read.getOutcome() != Outcome.OUTCOME_PARKED)
          .hasSize(24);

      session.close();
      responses.clear();
      openWorkSession(context);
      context.runFor(100);
      assertThat(responses.getLeasesList())
          .flatExtracting(LeaseBatch::getLeasesList)
          .filteredOn(lease -> lease.getInputsCount() == 1)
          .hasSize(16);
    }
  }

  @Test
  void unvalidatedResultsAboveOneGibibyteAreRefused() {
    try (TestCluster context = new TestCluster(1)) {
      Session<WorkRequest> session = openWorkSession(context);
      ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
      WorkRequest request =
          WorkRequest.newBuilder()
              .addResults(ResultBatch.newBuilder().addResults(Result.newBuilder().setValue(value)))
              .build();

      // Validated results no longer count.
      for (int round = 0; round < 2; round++) {
        context.runFor(200);
        IntStream.range(0, 1023).forEach(_ -> session.receiveRequest(request));
      }
      session.receiveRequest(request);
      assertThat(countRefusedResults()).isZero();
      session.receiveRequest(request);

      assertThat(countRefusedResults()).isOne();
      assertThat(streamErrors).isEmpty();
    }
  }

  private long countRefusedResults() {
    return responses.getOutcomesList().stream()
        .filter(batch -> batch.getOutcomes(0) == Outcome.OUTCOME_NOT_LEADER)
        .count();
  }

  private static CompletableFuture<DefineResponse> startDefine(
      TestCluster context, String prefix, int factCount, ByteString parameters) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = 0; index < factCount; index++) {
      request.addDefinitions(
          Definition.newBuilder()
              .setKey(prefix + index)
              .setFunction(FUNCTION)
              .setParameters(parameters));
    }
    return getLeaderApi(context).define(request.build());
  }

  /** Opens the stream of a worker that has unlimited capacity and runs no lease. */
  private Session<WorkRequest> openWorkSession(TestCluster context) {
    Session<WorkRequest> session =
        getLeaderApi(context)
            .openWorkSession(
                new Session.Sink<>() {
                  @Override
                  public void sendResponse(WorkResponse response) {
                    responses.mergeFrom(response);
                  }

                  @Override
                  public void fail(RequestException error) {
                    streamErrors.add(error);
                  }
                });
    session.receiveRequest(
        context.createWorkerSettings().createHelloRequest().toBuilder()
            .setCapacityPerShard(Integer.MAX_VALUE)
            .build());
    return session;
  }

  private static NodeApi getLeaderApi(TestCluster context) {
    return context.cluster.getNode(SHARD_LEADER).getApi();
  }

  private static LeaderStatus getLeaderStatus(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader();
  }
}
