package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.testsupport.OpenBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a proxy's GOAWAY, a worker opens a second stream while a function still runs. */
class LeaseAfterReconnectTest {
  @Test
  void runCommitsWhileItsConnectionDrains() {
    assertThat(commitAfterReconnect(false)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
  }

  @Test
  @ExpectedToFail(
      value = "a lease ends with the stream that was granted it",
      withExceptions = OpenBugException.class)
  void runCommitsAfterItsConnectionHasClosed() {
    Outcome outcome = commitAfterReconnect(true);

    assertBugIsFixed(() -> assertThat(outcome).isEqualTo(Outcome.OUTCOME_ACCEPTED));
  }

  private static Outcome commitAfterReconnect(boolean closesOldStream) {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      ManualWorker oldStream = openStream(context);
      Job job = oldStream.takeJob();
      oldStream.stopGrants();
      ManualWorker newStream = openStream(context);
      context.runFor(100);
      if (closesOldStream) {
        oldStream.close();
      }
      context.runFor(100);
      return (closesOldStream ? newStream : oldStream).commitJob(job);
    }
  }

  private static ManualWorker openStream(TestCluster context) {
    return new ManualWorker(context, TestCluster.SHARD_LEADER, hello -> hello.setWorkerId(1));
  }
}
