package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.client.Job;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a proxy's GOAWAY, a worker opens a second stream while a function still runs. */
class LeaseAfterReconnectTest {
  private final TestCluster context = new TestCluster(1);
  private ManualWorker oldStream;
  private Job job;

  @BeforeEach
  void startRun() {
    context.defineQuote();
    oldStream =
        new ManualWorker(
            context, TestCluster.SHARD_LEADER, hello -> hello.setWorkerId(1).setSessionSecret(2));
    job = oldStream.takeJob();
    oldStream.stopGrants();
  }

  @AfterEach
  void closeCluster() {
    context.close();
  }

  @Test
  void runCommitsWhileItsConnectionDrains() {
    openSecondSession();

    assertThat(oldStream.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
  }

  @Test
  void runCommitsAfterItsConnectionHasClosed() {
    ManualWorker newStream = resumeSession(oldStream.getHello());
    oldStream.close();
    context.runFor(2 * TestCluster.LEASE_MILLIS);

    assertThat(newStream.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
  }

  @Test
  void leaseEndsWithTheStreamThatResumedItsSession() {
    resumeSession(oldStream.getHello()).close();

    assertLeaseHasEnded();
  }

  @Test
  void closedSessionCannotBeResumed() {
    oldStream.close();
    context.runFor(100);
    resumeSession(oldStream.getHello());

    assertLeaseHasEnded();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void streamWithoutTheSecretTakesNoLease(long secret) {
    resumeSession(oldStream.getHello().toBuilder().setSessionSecret(secret).build());
    oldStream.close();

    assertLeaseHasEnded();
  }

  @Test
  void sessionWithoutASecretCannotBeResumed() {
    oldStream.close();
    oldStream = openSecondSession();
    job = oldStream.takeJob();
    resumeSession(oldStream.getHello());
    oldStream.close();

    assertLeaseHasEnded();
  }

  /** A token is checked against the functions in {@code resume}. */
  @Test
  void streamWithoutTheFunctionsTakesNoLease() {
    resumeSession(oldStream.getHello().toBuilder().clearFunctions().build());
    oldStream.close();

    assertLeaseHasEnded();
  }

  private void assertLeaseHasEnded() {
    assertThat(openSecondSession().commitJob(job)).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
  }

  private ManualWorker resumeSession(WorkerHello hello) {
    ManualWorker stream = new ManualWorker(context, TestCluster.SHARD_LEADER, hello);
    context.runFor(100);
    return stream;
  }

  private ManualWorker openSecondSession() {
    ManualWorker stream =
        new ManualWorker(context, TestCluster.SHARD_LEADER, hello -> hello.setWorkerId(1));
    context.runFor(100);
    return stream;
  }
}
