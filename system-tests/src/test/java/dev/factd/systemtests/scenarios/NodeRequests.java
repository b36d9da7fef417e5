package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequest;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * Single requests to one node, without an SDK. The SDK's timeout cannot tell a refusal from a node
 * that was never reached.
 */
final class NodeRequests implements AutoCloseable {
  private final Channels channels;
  private final ManagedChannel channel;
  private final int nodeId;

  NodeRequests(TestCluster cluster, int nodeId) {
    this.nodeId = nodeId;
    channels = new Channels(cluster);
    channel = channels.getAll().get(nodeId);
  }

  /** Asserts that the node refuses a write, a define, a get and a lookup for lack of a majority. */
  void assertRefusals() {
    // Which of these comes first depends on what the node still knows about the leaders.
    String pattern =
        String.join(
            "|",
            "node " + nodeId + " has not caught up with a majority of the root voters",
            "no root leader committed the write in time",
            "shard \\d+ has no reachable leader",
            "the lookup's timeout ended before a barrier completed");
    for (ThrowingCallable call : listCalls()) {
      assertThatThrownBy(call)
          .isInstanceOf(StatusRuntimeException.class)
          .hasMessageFindingMatch(pattern);
    }
    LookupResult result = lookUpQuote();
    assertThat(result.getStatus()).isEqualTo(FactStatus.FACT_STATUS_REFUSED);
    assertThat(result.getMessage()).containsPattern(pattern);
  }

  /** The control of {@link #assertRefusals}: waits until the node serves the same requests. */
  void waitUntilServed() {
    waitUntilAsserted(
        () -> {
          listCalls().forEach(call -> assertThatCode(call).doesNotThrowAnyException());
          assertThat(lookUpQuote().getStatus()).isNotEqualTo(FactStatus.FACT_STATUS_REFUSED);
        });
  }

  /** Offers a slot for {@code function}. The answer to a later result shows that it has arrived. */
  void assertNoLease(String function) throws InterruptedException, StatusException {
    var stream = FactdGrpc.newBlockingV2Stub(channel).withDeadlineAfter(TIMEOUT).work();
    WorkRequest.Builder hello = WorkRequest.newBuilder();
    hello.getHelloBuilder().addFunctionsBuilder().setFunction(function).setVersion(1);
    WorkRequest.Builder release = WorkRequest.newBuilder();
    release
        .addResultsBuilder()
        .addResults(Result.newBuilder().setKind(ResultKind.RESULT_KIND_RELEASE));
    stream.write(hello.build());
    stream.write(WorkRequest.newBuilder().setCapacityPerShard(1).build());
    stream.write(release.build());
    WorkResponse response;
    do {
      response = stream.read();
      assertThat(response.getLeasesList()).isEmpty();
    } while (response.getOutcomesCount() == 0);
    assertThat(response.getOutcomes(0).getOutcomesList())
        .containsExactly(Outcome.OUTCOME_NOT_LEADER);
  }

  @Override
  public void close() {
    channels.close();
  }

  private List<ThrowingCallable> listCalls() {
    WriteRequest.Builder write = WriteRequest.newBuilder();
    write.addChangesBuilder().getPutBuilder().setKey("probe").setValue(encodeNumber(1));
    DefineRequest define =
        DefineRequest.newBuilder().addDefinitions(createDefinition("probe", "probe")).build();
    return List.of(
        () -> createStub().write(write.build()),
        () -> createStub().define(define),
        () -> createStub().get(GetRequest.newBuilder().addKeys("rate").build()));
  }

  private LookupResult lookUpQuote() {
    return createStub().lookup(LookupRequest.newBuilder().addKeys("quote").build()).getResults(0);
  }

  private FactdGrpc.FactdBlockingStub createStub() {
    return FactdGrpc.newBlockingStub(channel).withWaitForReady().withDeadlineAfter(TIMEOUT);
  }
}
