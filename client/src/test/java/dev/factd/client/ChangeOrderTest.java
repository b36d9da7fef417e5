package dev.factd.client;

import static dev.factd.client.WriteTest.createError;
import static dev.factd.client.WriteTest.createOutcome;
import static dev.factd.client.WriteTest.respond;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponses;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A change waits for the earlier changes of its keys, or names them to the cluster. To see that one
 * was not sent, a test makes a later call for another key, which must arrive first.
 */
class ChangeOrderTest extends ClientTestBase {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final WriteRequest STAGED_PUT =
      WriteRequest.newBuilder().addChanges(AsyncFactdClient.createPut("rate", VALUE)).build();

  private final FactdClient client = connectPinnedClient();
  private final AsyncFactdClient async = client.async();
  private CompletableFuture<?> lastWrite = new CompletableFuture<>();

  private static Definition createDefinition(String key) {
    return Definition.newBuilder().setKey(key).build();
  }

  private static void applyWrites(FakeEndpoint.Exchange<WriteRequests, WriteResponses> exchange) {
    respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
  }

  private Change takeChange() throws InterruptedException {
    return cluster.writes.takeExchange().request().getRequests(0).getChanges(0);
  }

  private void assertNoWriteWasSent() throws InterruptedException {
    var unused = async.delete("marker");
    assertThat(takeChange().getDeleteEvidence()).isEqualTo("marker");
  }

  private List<Long> takePreviousSequences() throws InterruptedException {
    return cluster.writes.takeExchange().request().getRequests(0).getPreviousSequencesList();
  }

  /** conformance/test_sdk.py checks that such writes share a hold on a real cluster. */
  @Test
  void writeNamesTheLastAtomicWriteOfEachKey() throws Exception {
    var unused = async.putAll(Map.of("rate", VALUE, "first", VALUE));
    assertThat(takePreviousSequences()).isEmpty();
    unused = async.putAll(Map.of("rate", VALUE, "second", VALUE));
    assertThat(takePreviousSequences()).containsExactly(1L);
    unused = async.put("rate", VALUE);
    assertThat(takePreviousSequences()).containsExactly(2L);
    unused = async.putAll(Map.of("rate", VALUE, "first", VALUE));
    assertThat(takePreviousSequences()).containsExactlyInAnyOrder(1L, 2L);
    unused = async.deleteFact("rate");
    assertThat(takePreviousSequences()).isEmpty();
  }

  @Test
  void writeFollowsACompareAndSetThatFollowsAnother() throws Exception {
    var unused = async.put("key", VALUE);
    assertThat(takePreviousSequences()).isEmpty();
    unused = async.compareAndSet("key", 0, VALUE);
    assertThat(takePreviousSequences()).containsExactly(1L);
    unused = async.delete("key");
    assertThat(takePreviousSequences()).containsExactly(2L);
  }

  @Test
  void keyThatIsOnlyTestedKeepsItsOrder() throws Exception {
    var unused = async.put("lock", VALUE);
    assertThat(takePreviousSequences()).isEmpty();
    unused =
        async.write(
            WriteRequest.newBuilder()
                .addConditions(Condition.newBuilder().setKey("lock"))
                .addChanges(Change.newBuilder().setDeleteEvidence("owner"))
                .build());
    assertThat(takePreviousSequences()).containsExactly(1L);
    unused = client.createPublisher().publish("lock", VALUE);
    assertThat(takePreviousSequences()).containsExactly(2L);
  }

  @Test
  void stagedWriteWaitsForTheEarlierWritesOfItsKeys() throws Exception {
    var unused = async.put("other", VALUE);
    cluster.writes.takeExchange();
    unused = async.put("rate", VALUE);
    var put = cluster.writes.takeExchange();

    assertThatThrownBy(() -> client.withTimeout(Duration.ofMillis(50)).writeStaged(STAGED_PUT))
        .hasMessageContaining("waited for an earlier write");
    applyWrites(put);

    assertThat(startStagedWrite().request().getRequests(0).hasStage()).isTrue();
  }

  @Test
  void writeOverlapsAnAbandonedStagedWrite() throws Exception {
    var stage = startStagedWrite();
    abandonWrite(stage);

    var unused = async.put("rate", VALUE);

    assertThat(takeWriteId().getOverlapsEarlierWrite()).isTrue();
  }

  @Test
  void stagedWriteOverlapsAnAbandonedWrite() throws Exception {
    lastWrite = async.put("rate", VALUE);
    abandonWrite(cluster.writes.takeExchange());

    WriteRequest stage = startStagedWrite().request().getRequests(0);

    assertThat(stage.getId().getOverlapsEarlierWrite()).isTrue();
  }

  @Test
  void abandonedWriteIsFencedOnlyIfOneOfTheTwoHasACondition() throws Exception {
    lastWrite = async.put("rate", VALUE);
    abandonWrite(cluster.writes.takeExchange());
    var unused = async.put("first", VALUE);
    assertThat(takeLastAbandonedSequence()).isZero();

    lastWrite = async.compareAndSet("rate", 0, VALUE);
    var conditional = cluster.writes.takeExchange();
    assertThat(conditional.request().getRequests(0).getLastAbandonedSequence()).isOne();
    abandonWrite(conditional);

    unused = async.put("second", VALUE);
    assertThat(takeLastAbandonedSequence()).isEqualTo(3);
  }

  private long takeLastAbandonedSequence() throws InterruptedException {
    return cluster.writes.takeExchange().request().getRequests(0).getLastAbandonedSequence();
  }

  /** Returns the request that publishes the stage. */
  private FakeEndpoint.Exchange<WriteRequests, WriteResponses> startStagedWrite()
      throws InterruptedException {
    lastWrite =
        CompletableFuture.supplyAsync(
            () -> client.writeStaged(STAGED_PUT), task -> new Thread(task).start());
    applyWrites(cluster.writes.takeExchange());
    return cluster.writes.takeExchange();
  }

  /** A refusal after a lost attempt gives {@link #lastWrite} an unknown outcome. */
  private void abandonWrite(FakeEndpoint.Exchange<WriteRequests, WriteResponses> attempt)
      throws InterruptedException {
    respond(attempt, createError(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN));
    respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    assertThatThrownBy(lastWrite::join).hasCauseInstanceOf(UnknownOutcomeException.class);
  }

  private WriteId takeWriteId() throws InterruptedException {
    return cluster.writes.takeExchange().request().getRequests(0).getId();
  }

  @Test
  void retryOmitsAPreviousWriteThatHasFailed() throws Exception {
    var unused = async.putAll(Map.of("rate", VALUE, "first", VALUE));
    cluster.writes.takeExchange();
    var refused = async.putAll(Map.of("rate", VALUE, "second", VALUE));
    var refusedAttempt = cluster.writes.takeExchange();
    unused = async.delete("rate");
    var deferredAttempt = cluster.writes.takeExchange();

    respond(refusedAttempt, createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    assertThatThrownBy(refused::join).hasCauseInstanceOf(PermanentException.class);

    assertThat(deferredAttempt.request().getRequests(0).getPreviousSequencesList())
        .containsExactly(2L);
    assertThat(takePreviousSequences()).containsExactly(1L);
  }

  /** After a stall of the host, the second write may reach its own deadline first. */
  @Test
  void timeoutFailsASuccessorWithLessTimeLeft() {
    Stream<Throwable> errors =
        Stream.generate(
            () -> {
              var unused = client.withTimeout(Duration.ofMillis(400)).async().put("key", VALUE);
              var second =
                  client.withTimeout(Duration.ofMillis(600)).async().compareAndSet("key", 0, VALUE);
              return catchThrowable(second::join);
            });

    assertThat(errors.limit(50).anyMatch(error -> error.toString().contains("together with")))
        .isTrue();
  }

  @Test
  void asynchronousCompareAndSetFollowsAnother() throws Exception {
    var unused = async.compareAndSet("key", 5, VALUE);
    assertThat(takePreviousSequences()).isEmpty();
    unused = async.compareAndSet("key", 5, VALUE);
    assertThat(takePreviousSequences()).containsExactly(1L);
  }

  /** They are on different threads, so the failure of one must not affect the other. */
  @Test
  void blockingCompareAndSetDoesNotWaitForAnother() throws Exception {
    for (int sequence = 1; sequence <= 2; sequence++) {
      var unused =
          CompletableFuture.runAsync(
              () -> client.withTimeout(Duration.ofHours(1)).compareAndSet("key", 5, VALUE),
              task -> new Thread(task).start());

      WriteRequest request = cluster.writes.takeExchange().request().getRequests(0);
      assertThat(request.getId().getSequence()).isEqualTo(sequence);
      assertThat(request.getPreviousSequencesList()).isEmpty();
    }
  }

  @Test
  void defineWaitsForADelete() throws Exception {
    var unusedDelete = async.deleteFact("key");
    var delete = cluster.writes.takeExchange();
    var define = client.withTimeout(Duration.ofSeconds(1)).async().define(createDefinition("key"));
    assertThatThrownBy(define::join).hasCauseInstanceOf(RetryableException.class);

    var unused = async.define(createDefinition("key"));
    cluster.revision = 500;
    applyWrites(delete);

    assertThat(cluster.defines.takeExchange().request().getBaseRevision()).isEqualTo(500);
  }

  @Test
  void deleteWaitsForAChunkThatIsNotSentYet() throws Exception {
    List<Definition> definitions =
        IntStream.range(0, 40_000).mapToObj(index -> createDefinition("key" + index)).toList();
    var unusedDefine = async.defineAll(definitions);
    var unused = async.deleteFact("key39999");
    assertNoWriteWasSent();

    for (int chunk = 0; chunk < 5; chunk++) {
      completeCall(cluster.defines.takeExchange(), DefineResponse.getDefaultInstance());
    }

    assertThat(takeChange().getDeleteFact()).isEqualTo("key39999");
  }

  @Test
  void failedBulkDefineReleasesItsUnsentChunks() throws Exception {
    cluster.defines.setHandler(exchange -> exchange.failStream(Status.INVALID_ARGUMENT));
    var unusedDefine =
        async.defineAll(
            IntStream.range(0, 40_000).mapToObj(index -> createDefinition("key" + index)).toList());
    var unused = async.deleteFact("key39999");

    assertThat(takeChange().getDeleteFact()).isEqualTo("key39999");
  }

  @Test
  void subscriptionChangesKeepTheirOrder() throws Exception {
    var unused = async.subscribe("name", "first/");
    var first = cluster.subscribes.takeExchange();
    var second = client.withTimeout(Duration.ofSeconds(1)).async().subscribe("name", "second/");
    assertThatThrownBy(second::join).hasCauseInstanceOf(RetryableException.class);

    unused = async.subscribe("name", "third/");
    completeCall(first, SubscribeResponse.getDefaultInstance());

    assertThat(cluster.subscribes.takeExchange().request().getPrefix()).isEqualTo("third/");
  }
}
