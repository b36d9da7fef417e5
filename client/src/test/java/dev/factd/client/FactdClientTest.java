package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteRequest;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FactdClientTest extends ClientTestBase {
  private static List<Definition> createDefinitions(int count, int parameterBytes) {
    ByteString parameters = ByteString.copyFrom(new byte[parameterBytes]);
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                Definition.newBuilder().setKey("key" + index).setParameters(parameters).build())
        .toList();
  }

  @Test
  void bulkDefineStaysWithinRequestLimits() {
    cluster.defines.setHandler(
        exchange -> {
          DefineRequest request = exchange.request();
          if (request.getDefinitionsCount() > Limits.MAX_BATCH_COUNT
              || request.getSerializedSize() > Limits.MAX_REQUEST_BYTES) {
            exchange.failStream(Status.INVALID_ARGUMENT);
          } else {
            completeCall(
                exchange,
                DefineResponse.newBuilder().setCreatedCount(request.getDefinitionsCount()).build());
          }
        });
    FactdClient client = connectClient();
    assertThat(client.defineAll(createDefinitions(50_000, 0)).getCreatedCount()).isEqualTo(50_000);
    assertThat(
            client.defineAll(createDefinitions(200, Limits.MAX_PARAMETER_BYTES)).getCreatedCount())
        .isEqualTo(200);
    assertThat(client.defineAll(List.of()).getCreatedCount()).isZero();
  }

  @Test
  void partialBulkDefineIsNotADefiniteFailure() throws Exception {
    var future = connectPinnedClient().async().defineAll(createDefinitions(10_000, 0));
    cluster.defines.takeExchange().failStream(Status.INVALID_ARGUMENT);
    completeCall(cluster.defines.takeExchange(), DefineResponse.getDefaultInstance());
    assertThatThrownBy(future::join).hasCauseInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void readReachesTheOnlyNodeThatAnswers() {
    cluster.partitionedIds.addAll(List.of(0, 1));
    assertThat(connectClient().get("key").getVersion()).isEqualTo(2);
  }

  @Test
  void clientReturnsToItsEndpointsWhenEveryKnownNodeIsGone() throws Exception {
    cluster.hideNode(0);
    cluster.partitionedIds.add(0);
    FactdClient client = connectClient();
    assertThat(client.getNodeStatuses()).hasSize(2);
    cluster.killNode(1);
    cluster.killNode(2);
    cluster.addNode();
    assertThat(client.get("key").getVersion()).isEqualTo(3);
  }

  @Test
  void statusesIncludeAddedAndUnreachableNodes() throws Exception {
    FactdClient client = connectClient();
    client.getTopology();
    cluster.addNode();
    cluster.killNode(1);
    List<NodeReport> reports = client.getNodeStatuses();
    assertThat(reports).hasSize(4);
    assertThat(reports.get(1).error()).contains("UNAVAILABLE");
    assertThat(reports.get(3).status().getTopology().getNodeId()).isEqualTo(3);
  }

  @Test
  void tokenIsStrippedOfSurroundingWhitespace() {
    assertThat(cluster.getOptions(0).withToken("secret\r\n").token()).isEqualTo("secret");
  }

  @Test
  void tokenWithControlCharacterIsRejectedWithoutItsValue() {
    assertThatThrownBy(() -> cluster.getOptions(0).withToken("secret\nsecret"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("printable ASCII")
        .hasMessageNotContaining("secret");
  }

  @Test
  void tokenWithoutCaFileIsNeverSent() {
    ClientOptions options = cluster.getOptions(0).withToken("secret");

    assertThat(options.toString()).doesNotContain("secret");
    assertThatThrownBy(() -> connectClient(options))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("needs a CA file");
  }

  @Test
  void defineRenewsAnExpiredBaseRevisionIfNoAttemptWasApplied() throws Exception {
    var future =
        connectClient(cluster.getOptions(0).withPinned(true).withMaxPendingCount(1))
            .async()
            .defineAll(createDefinitions(1, 0));
    var first = cluster.defines.takeExchange();
    cluster.revision = 200;
    first.failStream(Status.RESOURCE_EXHAUSTED);
    var second = cluster.defines.takeExchange();
    second.failStream(Status.ABORTED);
    var third = cluster.defines.takeExchange();
    completeCall(third, DefineResponse.newBuilder().setCreatedCount(1).build());

    assertThat(List.of(first, second, third))
        .extracting(exchange -> exchange.request().getBaseRevision())
        .containsExactly(100L, 100L, 200L);
    assertThat(future.join().getCreatedCount()).isEqualTo(1);
  }

  /** The first attempt may have created the fact, and another client may have deleted it. */
  @Test
  void defineThatMayHaveAppliedKeepsItsBaseRevision() throws Exception {
    var future = connectPinnedClient().async().defineAll(createDefinitions(1, 0));
    var first = cluster.defines.takeExchange();
    cluster.revision = 200;
    first.failStream(Status.UNAVAILABLE);
    var second = cluster.defines.takeExchange();
    cluster.defines.setHandler(
        exchange -> completeCall(exchange, DefineResponse.getDefaultInstance()));

    second.failStream(Status.ABORTED);

    assertThat(second.request().getBaseRevision()).isEqualTo(100);
    assertThatThrownBy(future::join).hasCauseInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void subscribeKeepsItsRequestIdAcrossAttempts() throws Exception {
    var unused = connectPinnedClient().async().subscribe("name", "");
    var first = cluster.subscribes.takeExchange();
    cluster.revision = 200;
    first.failStream(Status.UNAVAILABLE);

    assertThat(first.request().getRequestId()).isEqualTo(100);
    assertThat(cluster.subscribes.takeExchange().request()).isEqualTo(first.request());
  }

  @Test
  void invalidTokenFailsEveryKindOfCallPermanently() {
    cluster.isAccessDenied = true;
    FactdClient client = connectClient(cluster.getOptions(0).withTimeout(Duration.ofHours(1)));

    for (Runnable call :
        List.<Runnable>of(
            () -> client.lookup("key"),
            () -> client.delete("key"),
            () -> client.subscribe("name", ""))) {
      assertThatThrownBy(call::run)
          .isInstanceOfSatisfying(
              PermanentException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_ACCESS_DENIED))
          .hasMessageContaining("invalid token");
    }
  }

  @Test
  void invalidOptionsNameTheCause(@TempDir Path directory) {
    assertThatThrownBy(() -> ClientOptions.of("localhost"))
        .hasMessageContaining("must be host:port");
    assertThatThrownBy(() -> ClientOptions.of(" ")).hasMessageContaining("at least one");
    assertThatThrownBy(() -> ClientOptions.of("127.0.0.1:1, 127.0.0.1:2").withPinned(true))
        .hasMessageContaining("exactly one");
    assertThatThrownBy(
            () -> connectClient(cluster.getOptions(0).withCaFile(directory.resolve("absent.pem"))))
        .hasMessageContaining("cannot read caFile");
  }

  /** Protocol Buffers would send '?' in its place, which is another name. */
  @Test
  void unpairedSurrogateIsRejectedInEveryName() {
    String name = "name\uD800";
    FactdClient client = connectClient().withTimeout(Duration.ofSeconds(5));
    Definition definition = Definition.newBuilder().setKey("key").build();
    WriteRequest.Builder write =
        WriteRequest.newBuilder().addConditions(Condition.newBuilder().setKey(name));

    for (Runnable call :
        List.<Runnable>of(
            () -> client.write(write.build()),
            () -> client.define(definition.toBuilder().setFunction(name).build()),
            () ->
                client.define(
                    definition.toBuilder()
                        .addInputHints(InputKey.newBuilder().setKey(name))
                        .build()),
            () -> client.redefine(definition.toBuilder().setFunction(name).build()),
            () -> client.subscribe(name, ""),
            () -> client.subscribe("name", name),
            () -> client.unsubscribe(name),
            () -> client.consume(name, batch -> {}),
            () -> client.scanEvidence(name).next(),
            () -> client.listDependents(name).next())) {
      assertThatThrownBy(call::run)
          .isInstanceOf(PermanentException.class)
          .hasMessageContaining("not valid Unicode");
    }
  }
}
