package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;

/** Facts whose inputs are in the shard of another leader. */
class InputDeliveryTest {
  @SeededTest
  void dependentOfASlowInputRunsOnce(long seed) {
    try (TestCluster context = createCluster(seed)) {
      List<String> keys = defineChain(context, 15_000);
      int earlierCount = context.cluster.getHistory().getLeasedKeys().size();
      context.putEvidence("rate", 1);
      context.waitUntilValid(keys.getLast());
      assertThat(context.cluster.getHistory().getLeasedKeys().stream().skip(earlierCount))
          .isEqualTo(keys);
    }
  }

  @SeededTest
  void lostUpdateIsRequestedAgain(long seed) {
    try (TestCluster context = createCluster(seed)) {
      List<String> keys = defineChain(context, 300);
      context.putEvidence("rate", 1);
      context.runFor(200);
      context.network.dropMessages(matchNode(0, PEER_CHANNEL));
      context.runFor(300);
      assertThat(context.cluster.getHistory().getNotices(keys.getLast())).hasSize(1);
      context.healNetwork();
      assertThat(context.collectNotices(keys.getLast())).hasSize(2);
    }
  }

  @SeededTest
  void waitResumesAtOnceAfterEitherLeaderHasChanged(long seed) {
    for (int groupId : List.of(SHARD_GROUP, SHARD_GROUP + 1)) {
      try (TestCluster context = createCluster(seed)) {
        List<String> keys = defineChain(context, 20);
        context.putEvidence("rate", 1);
        context.runFor(10);

        context.getReplica(1, groupId).startElection();
        context.runFor(100);

        assertThat(context.getReplica(1, groupId).isLeader()).isTrue();

        // The session check, which finds a lost request, would take over 100 ms.
        assertThat(context.cluster.getHistory().getNotices(keys.getLast())).hasSize(2);
      }
    }
  }

  /** The first fact waits for its former input, which now reads the first. */
  @SeededTest
  void reversedDependencyIsNoCycle(long seed) {
    try (TestCluster context = createCluster(seed)) {
      String first = context.findKey("first", 0);
      String second = context.findKey("second", 1);
      Key mode = Key.ofEvidence("mode");
      context.putEvidence("mode", 0);
      defineBranch(context, first, new Program.Branch(mode, Key.ofFact(second), mode));
      defineBranch(context, second, new Program.Branch(mode, mode, Key.ofFact(first)));
      context.startWorker();
      context.waitUntilValid(first);
      context.putEvidence("mode", 1);
      context.waitUntilValid(second);
      assertThat(context.collectNotices(first)).hasSize(2);
      assertThat(context.collectNotices(second)).hasSize(2);
    }
  }

  @SeededTest
  void hangingFormerInputDelaysAFactForALimitedTime(long seed) {
    try (TestCluster context = createCluster(seed)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      Key mode = Key.ofEvidence("mode");
      context.putEvidence("mode", 0);
      context.defineFact(cost, mode);
      defineBranch(context, quote, new Program.Branch(mode, Key.ofFact(cost), mode));
      ManualWorker costWorker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      ManualWorker quoteWorker = new ManualWorker(context, 0);
      costWorker.commitJob(costWorker.takeJob());
      quoteWorker.commitJob(quoteWorker.takeJob());

      context.putEvidence("mode", 1);
      assertThat(costWorker.takeJob().getKey()).isEqualTo(cost);
      context.runFor(11_000);

      assertThat(quoteWorker.hasJob()).isTrue();
      assertThat(quoteWorker.commitJob(quoteWorker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void hangingInputDelaysAFactForALimitedTimeAfterANewVersionOfItsFunction(long seed) {
    try (TestCluster context = createCluster(seed)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      context.functionVersions.put("quote", 1);
      context.defineFact(cost, Key.ofEvidence("rate"));
      context.defineFact(
          quote, new Program("quote", List.of(new Program.Read(Key.ofFact(cost))), 10, 0));
      ManualWorker costWorker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      ManualWorker quoteWorker = new ManualWorker(context, 0);
      costWorker.commitJob(costWorker.takeJob());
      quoteWorker.commitJob(quoteWorker.takeJob());
      context.putEvidence("rate", 1);
      context.runFor(2_000);
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      context.functionVersions.put("quote", 2);
      new ManualWorker(context, 0);
      Change.Builder change = Change.newBuilder();
      change.getSetFunctionVersionBuilder().setFunction("quote").setVersion(2);
      context.writeChange(change.build());
      context.runFor(11_000);

      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSizeGreaterThan(leaseCount);
    }
  }

  @SeededTest
  void hangingInputDelaysAFactForALimitedTimeAfterALaterChange(long seed) {
    try (TestCluster context = createCluster(seed)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      Key mode = Key.ofEvidence("mode");
      context.putEvidence("mode", 0);
      context.defineFact(cost, Key.ofEvidence("rate"));
      defineBranch(context, quote, new Program.Branch(mode, Key.ofFact(cost), mode));
      ManualWorker costWorker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      ManualWorker quoteWorker = new ManualWorker(context, 0);
      costWorker.commitJob(costWorker.takeJob());
      quoteWorker.commitJob(quoteWorker.takeJob());
      context.putEvidence("rate", 1);
      assertThat(costWorker.takeJob().getKey()).isEqualTo(cost);
      context.runFor(2_000);

      context.putEvidence("mode", 1);
      context.runFor(11_000);

      assertThat(quoteWorker.hasJob()).isTrue();
      assertThat(quoteWorker.commitJob(quoteWorker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  private static TestCluster createCluster(long seed) {
    TestCluster context = new TestCluster(seed, 2);
    context.electLeader(SHARD_GROUP + 1, 0);
    return context;
  }

  private static void defineBranch(TestCluster context, String key, Program.Step branch) {
    context.defineFact(key, new Program(FUNCTION, List.of(branch), 1_000, MILLISECOND));
  }

  /** Returns an input that takes {@code computeMillis} and its dependent, both VALID. */
  private static List<String> defineChain(TestCluster context, long computeMillis) {
    String cost = context.findKey("cost", 0);
    String quote = context.findKey("quote", 1);
    context.defineFact(
        cost, createProgram(Integer.MAX_VALUE, computeMillis, Key.ofEvidence("rate")));
    context.defineFact(quote, Key.ofFact(cost));
    context.startWorker();
    context.waitUntilValid(quote);
    return List.of(cost, quote);
  }
}
