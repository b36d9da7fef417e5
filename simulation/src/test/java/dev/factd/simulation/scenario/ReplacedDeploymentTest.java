package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.Inspections.WAITING_NODE;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait for a function version fails once another version has replaced it. */
class ReplacedDeploymentTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningWaitFailsAtARollback(boolean namesKeys) {
    try (TestCluster context = startWithValidQuote()) {
      WaitForRepairsRequest.Builder request =
          WaitForRepairsRequest.newBuilder()
              .setRevision(deployVersion(context, 2))
              .setWaitMs(30_000);
      if (namesKeys) {
        request.addKeysBuilder().setKind(KeyKind.KEY_KIND_FUNCTION).setKey(FUNCTION);
      }
      var wait = context.getApi(WAITING_NODE).waitForRepairs(request.build(), Cancellation.NONE);
      context.runFor(1_000);
      assertThat(wait).isNotDone();

      long rollbackRevision = deployVersion(context, 1);

      assertReplaced(() -> context.waitFor(wait), 1);
      assertThat(waitForRepairs(context, rollbackRevision, 5_000).getIsDone()).isTrue();
    }
  }

  @Test
  void waitFailsBeforeItsTimeoutIfTheNextVersionHasNoWorker() {
    try (TestCluster context = startWithValidQuote()) {
      WaitForRepairsRequest request =
          WaitForRepairsRequest.newBuilder()
              .setRevision(deployVersion(context, 2))
              .setWaitMs(30_000)
              .build();
      var wait = context.getApi(WAITING_NODE).waitForRepairs(request, Cancellation.NONE);
      context.runFor(1_000);

      deployVersion(context, 3);
      context.runFor(500);

      assertThat(wait).isDone();
      assertReplaced(wait::join, 3);
    }
  }

  @Test
  void repeatedDeploymentReplacesNothingAndItsWaitFailsAtARollback() {
    try (TestCluster context = startWithValidQuote()) {
      long firstRevision = deployVersion(context, 2);
      long secondRevision = deployVersion(context, 2);
      assertThat(waitForRepairs(context, firstRevision, 100).getStaleCount()).isOne();

      deployVersion(context, 1);

      assertReplaced(() -> waitForRepairs(context, secondRevision, 5_000), 1);
    }
  }

  @Test
  void waitFailsIfTheDeploymentAndItsRollbackArriveTogether() {
    try (TestCluster context = startWithValidQuote()) {
      // The writes after the first wait for its entry.
      var _ = startDeployment(context, 1);
      context.runFor(1);
      var deployment = startDeployment(context, 2);
      WriteResponse rollback = context.waitFor(startDeployment(context, 1));
      long deploymentRevision = context.waitFor(deployment).getRevision();
      assertThat(deploymentRevision).isLessThan(rollback.getRevision());

      assertReplaced(() -> waitForRepairs(context, deploymentRevision, 5_000), 1);
      assertThat(waitForRepairs(context, rollback.getRevision(), 5_000).getIsDone()).isTrue();
    }
  }

  @Test
  void waitForAPutSucceedsAlthoughAConcurrentDeploymentIsReplaced() {
    try (TestCluster context = startWithValidQuote()) {
      var _ = context.getApi(0).write(context.createWrite(Writer.createPut("unread", 1)));
      context.runFor(1);
      var earlierPut = context.getApi(0).write(context.createWrite(Writer.createPut("rate", 2)));
      var deployment = startDeployment(context, 2);
      var laterPut = context.getApi(0).write(context.createWrite(Writer.createPut("unread", 2)));
      context.waitFor(CompletableFuture.allOf(earlierPut, deployment, laterPut));

      deployVersion(context, 1);

      for (var put : List.of(earlierPut, laterPut)) {
        assertThat(waitForRepairs(context, put.join().getRevision(), 5_000).getIsDone()).isTrue();
      }
      assertReplaced(() -> waitForRepairs(context, deployment.join().getRevision(), 5_000), 1);
    }
  }

  @Test
  void nodeWithoutTheKeysOfARevisionFailsOnlyTheWaitForTheDeployment() {
    try (TestCluster context = startWithValidQuote()) {
      long putRevision = context.putEvidence("rate", 2).getRevision();
      long deploymentRevision = deployVersion(context, 2);
      deployVersion(context, 1);
      discardKeysOfRevisions(context);

      assertReplaced(() -> waitForRepairs(context, deploymentRevision, 5_000), 1);
      assertThat(waitForRepairs(context, putRevision, 5_000).getIsDone()).isTrue();
    }
  }

  /** Version 1 is repeated before the function has a row. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeWithoutTheKeysOfARevisionFailsTheWaitForARepeatedDeployment(int version) {
    try (TestCluster context = startWithValidQuote()) {
      deployVersion(context, version);
      long putRevision = context.putEvidence("rate", 2).getRevision();
      long repeatedRevision = deployVersion(context, version);
      context.functionVersions.put(FUNCTION, 3);
      context.startWorker();
      deployVersion(context, 3);
      discardKeysOfRevisions(context);

      assertReplaced(() -> waitForRepairs(context, repeatedRevision, 5_000), 3);
      assertThat(waitForRepairs(context, putRevision, 5_000).getIsDone()).isTrue();
    }
  }

  /** Restarts the waiting node from a snapshot that follows the revisions so far. */
  private static void discardKeysOfRevisions(TestCluster context) {
    for (int index = 0; index < 200; index++) {
      context.putEvidence("unread", index);
    }
    context.cluster.crashNode(WAITING_NODE);
    context.cluster.startNode(WAITING_NODE);
    context.waitUntilReady(WAITING_NODE);
  }

  private static TestCluster startWithValidQuote() {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    return context;
  }

  /** Returns the revision of the write. */
  private static long deployVersion(TestCluster context, int version) {
    return context.waitFor(startDeployment(context, version)).getRevision();
  }

  private static CompletableFuture<WriteResponse> startDeployment(
      TestCluster context, int version) {
    return context.getApi(0).write(context.createWrite(setVersion(FUNCTION, version, false)));
  }

  private static void assertReplaced(ThrowingCallable wait, int currentVersion) {
    assertThatThrownBy(wait)
        .cause()
        .hasMessageContaining("function '%s' was set to version %s", FUNCTION, currentVersion)
        .isInstanceOfSatisfying(
            RequestException.class,
            error ->
                assertThat(error.getDetail().getCode())
                    .isEqualTo(ErrorCode.ERROR_CODE_FAILED_PRECONDITION));
  }
}
