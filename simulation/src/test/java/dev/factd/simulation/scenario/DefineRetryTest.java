package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first attempt of a define is lost. Its retry must keep the base revision. */
class DefineRetryTest {
  private static final int SWEEP_INTERVAL_MILLIS = 2_000;

  @Test
  void retrySucceedsWithoutASweep() {
    assertThat(retryDefine(false)).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "after a sweep, the shard cannot tell whether the fact was deleted meanwhile",
      withExceptions = OpenBugException.class)
  void retrySucceedsAfterASweepOfAnotherKey() {
    CompletableFuture<DefineResponse> retry = retryDefine(true);

    if (retry.isCompletedExceptionally()) {
      assertThat(retry.exceptionNow()).hasMessageContaining("older than the last sweep");
    }
    assertBugIsFixed(() -> assertThat(retry).isCompleted());
  }

  private static CompletableFuture<DefineResponse> retryDefine(boolean hasTombstone) {
    TestCluster context =
        new TestCluster(1, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, SWEEP_INTERVAL_MILLIS);
    context.defineFact("other");
    long baseRevision = context.putEvidence("rate", 1).getRevision();
    DefineRequest request =
        context.createDefineRequest(List.of("quote")).toBuilder()
            .setBaseRevision(baseRevision)
            .build();
    if (hasTombstone) {
      context.deleteFact("other");
    }
    context.runFor(4L * SWEEP_INTERVAL_MILLIS);

    CompletableFuture<DefineResponse> retry = context.getApi(0).define(request, Cancellation.NONE);
    context.waitUntil(retry::isDone);
    return retry;
  }
}
