package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The root log has a change of a definition that the shard has not logged at a recovery. Its
 * revision is below the recovery epoch, and quotes request the costs before the scan reaches them.
 */
class DefinitionChangeBeforeRecoveryTest {
  private static final int QUOTE_COUNT = 20;
  // These redefinitions keep the new leader's scan busy.
  private static final int OTHER_CHANGE_COUNT = 16_000;
  private static final int CHANGES_PER_WRITE = 8_100;
  private static final Program NEW_PROGRAM =
      createProgram(Integer.MAX_VALUE, 0, Key.ofEvidence("new"));

  @SeededTest
  void quotesDependOnTheNewDefinitionOfTheirCost(long seed) {
    TestCluster context = new TestCluster(seed, 2);
    List<String> quotes = changeCostsAndRecover(context, cost -> createRedefinition(context, cost));
    List<LookupResult> earlierResults = quotes.stream().map(context::waitUntilValid).toList();

    context.putEvidence("new", 3);

    for (int index = 0; index < QUOTE_COUNT; index++) {
      assertThat(context.waitUntilValid(quotes.get(index)).getValue())
          .as("value of %s", quotes.get(index))
          .isNotEqualTo(earlierResults.get(index).getValue());
    }
  }

  @SeededTest
  void quotesOfDeletedCostsAreNotValid(long seed) {
    TestCluster context = new TestCluster(seed, 2);

    List<String> quotes =
        changeCostsAndRecover(context, cost -> Change.newBuilder().setDeleteFact(cost).build());

    assertThat(quotes)
        .map(quote -> context.lookupFact(0, quote).getStatus())
        .containsOnly(FactStatus.FACT_STATUS_STALE);
  }

  /** Returns the keys of the quotes. */
  private static List<String> changeCostsAndRecover(
      TestCluster context, Function<String, Change> createChange) {
    context.putEvidence("old", 1);
    context.putEvidence("new", 2);
    List<String> costs = findKeys(context, "cost", QUOTE_COUNT, 0);
    List<String> quotes = findKeys(context, "quote", QUOTE_COUNT, 1);
    for (int index = 0; index < QUOTE_COUNT; index++) {
      context.defineFact(
          costs.get(index), createProgram(Integer.MAX_VALUE, 0, Key.ofEvidence("old")));
      context.defineFact(quotes.get(index), Key.ofFact(costs.get(index)));
    }
    context.startWorker();
    quotes.forEach(context::waitUntilValid);

    context
        .getReplica(TestCluster.SHARD_LEADER, SHARD_GROUP)
        .delayAppends(TimeUnit.MINUTES.toNanos(1));
    Stream<Change> otherChanges =
        findKeys(context, "other", OTHER_CHANGE_COUNT, 0).stream()
            .map(key -> createRedefinition(context, key));
    writeChanges(context, Stream.concat(costs.stream().map(createChange), otherChanges).toList());
    context.runFor(200);
    recoverWithSlowScan(context);
    return quotes;
  }

  private static void writeChanges(TestCluster context, List<Change> changes) {
    for (List<Change> batch : Lists.partition(changes, CHANGES_PER_WRITE)) {
      WriteRequest request =
          context.writer.assignWriteId(
              WriteRequest.newBuilder().setMaxHoldMs(0).addAllChanges(batch));
      assertThat(context.waitFor(context.getApi(0).write(request)).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
  }

  /** Shard 0 gets its leader last, when the quotes already request their costs. */
  private static void recoverWithSlowScan(TestCluster context) {
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(context.cluster::crashNode);
    context.network.dropMessages((_, _, channel) -> channel == SHARD_GROUP);
    nodeIds.forEach(nodeId -> context.cluster.startWithRecoveryFlag(nodeId, Set.copyOf(nodeIds)));
    context.runFor(5_000);
    for (int nodeId : nodeIds) {
      context
          .cluster
          .getNode(nodeId)
          .getShardLoop(0)
          .setTaskDuration(TimeUnit.MILLISECONDS.toNanos(1));
    }
    context.healNetwork();
    context.runFor(30_000);
  }

  private static Change createRedefinition(TestCluster context, String key) {
    return Change.newBuilder()
        .setRedefineFact(context.catalog.createDefinition(key, NEW_PROGRAM, List.of()))
        .build();
  }

  private static List<String> findKeys(TestCluster context, String prefix, int count, int shard) {
    return IntStream.range(0, count)
        .mapToObj(index -> context.findKey(prefix + index + "/", shard))
        .toList();
  }
}
