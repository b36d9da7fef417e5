package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.MessageRecorder.recordMessages;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storm of quotes on node 0, each of which reads a cost of its own on node 1 or 2. */
class InputReadAheadTest {
  private static final int QUOTE_COUNT = 2_000;
  private static final Key RATE = Key.ofEvidence("rate");
  private static final Key PRICE = Key.ofEvidence("price");

  @SeededTest
  void validInputsArriveInFewMessages(long seed) {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(seed, 3)) {
      List<String> quotes = defineQuotes(context);
      context.cluster.crashNode(0);
      context.cluster.startNode(0);
      context.waitUntilReady(0);
      context.runFor(3_000);
      List<PeerMessage> messages = new ArrayList<>();
      recordMessages(context, messages::add);

      context.putEvidence("rate", 2);
      waitForCommits(context, quotes, 2);

      assertThat(messages).filteredOn(PeerMessage::hasInputFetch).hasSizeBetween(2, 10);
      assertThat(
              messages.stream()
                  .mapToInt(message -> message.getShardMessage().getRequestsCount())
                  .sum())
          .isLessThan(QUOTE_COUNT / 10);
    }
  }

  @SeededTest
  void quotesReadTheNewCostsAlthoughMessagesAreLostAndLate(long seed) {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(seed, 3)) {
      List<String> quotes = defineQuotes(context);
      List<PeerMessage> messages = new ArrayList<>();
      recordMessages(context, messages::add);

      context.putEvidence("price", 2);
      context.waitUntil(() -> messages.stream().anyMatch(PeerMessage::hasFetchedInputs));
      context.network.holdMessages(TestCluster.matchNode(1, Network.PEER_CHANNEL));
      context.network.dropMessages(TestCluster.matchNode(2, Network.PEER_CHANNEL));
      context.runFor(100);
      context.putEvidence("price", 3);
      context.healNetwork();

      // Closing the cluster checks each answer.
      quotes.forEach(context::waitUntilValid);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 100_000})
  void quotesThatWaitForAStoppedNodeDoNotStopTheOthers(int windowSize) {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(1, 3)) {
      List<String> quotes = defineQuotes(context);
      setHeapBytes(context, (long) windowSize * HeapBudgets.HEAP_BYTES_PER_TASK);
      context.cluster.crashNode(2);

      context.putEvidence("price", 2);
      long startNanos = context.scheduler.getTimeNanos();
      waitForCommits(
          context,
          IntStream.range(0, QUOTE_COUNT / 2).mapToObj(index -> quotes.get(2 * index)).toList(),
          2);

      assertThat(context.scheduler.getTimeNanos() - startNanos).isLessThan(Scheduler.SECOND);
      context.cluster.startNode(2);
      waitForCommits(context, quotes, 2);
    }
  }

  private static List<String> defineQuotes(TestCluster context) {
    context.putEvidence("rate", 1);
    context.putEvidence("price", 1);
    List<String> costs =
        IntStream.range(0, QUOTE_COUNT)
            .mapToObj(index -> context.findKey("cost/" + index + "/", 1 + index % 2))
            .toList();
    List<String> quotes =
        IntStream.range(0, QUOTE_COUNT)
            .mapToObj(index -> context.findKey("quote/" + index + "/", 0))
            .toList();
    defineFacts(context, costs, _ -> List.of(PRICE));
    defineFacts(context, quotes, index -> List.of(RATE, Key.ofFact(costs.get(index))));
    context.startWorker();
    waitForCommits(context, quotes, 1);
    return quotes;
  }

  private static void defineFacts(
      TestCluster context, List<String> keys, IntFunction<List<Key>> inputFinder) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = 0; index < keys.size(); index++) {
      List<Key> inputs = inputFinder.apply(index);
      Definition definition =
          context.catalog.createDefinition(
              keys.get(index),
              TestCluster.createProgram(Integer.MAX_VALUE, 1, inputs.toArray(Key[]::new)),
              inputs);
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    context.callWithRetries(api -> api.define(request.build()));
  }

  private static void waitForCommits(TestCluster context, List<String> keys, int commitCount) {
    keys.forEach(
        key ->
            context.waitUntil(
                () -> context.cluster.getHistory().getNotices(key).size() >= commitCount));
  }
}
