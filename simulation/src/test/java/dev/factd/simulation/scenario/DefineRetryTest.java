package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first attempt of a define is lost. Its retry must keep the base revision. */
class DefineRetryTest {
  private static final int SWEEP_INTERVAL_MILLIS = 2_000;
  private static final int HASH_RANGE_BITS = 13;

  @Test
  void retrySucceedsWithoutASweep() {
    assertThat(retryDefine(List.of(), false)).isCompleted();
  }

  @Test
  void retrySucceedsAfterASweepOfAnotherKey() {
    assertThat(retryDefine(List.of("other"), false)).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "facts share the revision of the last delete in their range of hashes",
      withExceptions = OpenBugException.class)
  void retrySucceedsAfterASweepOfAKeyInTheSameHashRange() {
    String neighborKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "other/" + index)
            .filter(key -> getHashRange(key) == getHashRange("quote"))
            .findFirst()
            .orElseThrow();

    CompletableFuture<DefineResponse> retry = retryDefine(List.of(neighborKey), false);

    assertBugIsFixed(() -> assertThat(retry).isCompleted());
  }

  private static long getHashRange(String key) {
    return KeyHash.of(KeyHash.FACT, key) >>> (Long.SIZE - HASH_RANGE_BITS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryIsRefusedAfterASweepOfItsOwnKey(boolean restartsFromSnapshot) {
    assertThat(retryDefine(List.of("quote"), restartsFromSnapshot).exceptionNow())
        .hasMessageContaining("older than the last sweep");
  }

  private static CompletableFuture<DefineResponse> retryDefine(
      List<String> deletedKeys, boolean restartsFromSnapshot) {
    TestCluster context =
        new TestCluster(1, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, SWEEP_INTERVAL_MILLIS);
    context.defineFact("other");
    long baseRevision = context.putEvidence("rate", 1).getRevision();
    DefineRequest request =
        context.createDefineRequest(List.of("quote")).toBuilder()
            .setBaseRevision(baseRevision)
            .build();
    deletedKeys.forEach(context::deleteFact);
    context.runFor(4L * SWEEP_INTERVAL_MILLIS);
    if (restartsFromSnapshot) {
      IntStream.range(0, 200).forEach(index -> context.putEvidence("unread", index));
      IntStream.range(0, 3).forEach(context.cluster::crashNode);
      IntStream.range(0, 3).forEach(context.cluster::startNode);
      IntStream.range(0, 3).forEach(context::waitUntilReady);
      context.runFor(5_000);
    }

    CompletableFuture<DefineResponse> retry = context.getApi(0).define(request, Cancellation.NONE);
    context.waitUntil(retry::isDone);
    return retry;
  }
}
