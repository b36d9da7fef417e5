package dev.factd.simulation.bench;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.factd.bench.graph.Graph;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Looks up every fact, and compares it with its recomputation and with the subscribers' notices.
 */
final class FinalCheck {
  private static final int BATCH_SIZE = 2_048;

  private final VirtualRun run;
  private final List<ModelledSubscriber> subscribers;
  private final long[] expectedDigests;
  private int answerCount;
  private int unconvergedCount;
  private int wrongValueCount;

  /** Runs the cluster until every fact has an answer. {@code writer} must be idle. */
  FinalCheck(VirtualRun run, ModelledWriter writer, List<ModelledSubscriber> subscribers) {
    this.run = run;
    this.subscribers = subscribers;
    Graph graph = run.getGraph();
    expectedDigests = new long[graph.getFactCount()];
    IntToLongFunction inputDigests =
        reference ->
            reference < 0 ? expectedDigests[~reference] : writer.computeCurrentDigest(reference);
    Arrays.setAll(
        expectedDigests,
        fact ->
            graph
                .getFunction(fact)
                .computeDigest(
                    fact,
                    0,
                    references -> Arrays.stream(references).mapToLong(inputDigests).toArray()));
    for (List<Integer> facts :
        Iterables.partition(ContiguousSet.closedOpen(0, graph.getFactCount()), BATCH_SIZE)) {
      LookupRequest request =
          LookupRequest.newBuilder()
              .addAllKeys(Lists.transform(facts, graph::getFactKey))
              .setFirstId(facts.getFirst())
              .build();
      run.cluster.sendLookup(0, 0, request, this::checkResult);
      run.cluster.waitUntil("a final lookup", () -> answerCount > facts.getLast());
    }
  }

  /** Returns the facts that are not VALID, or whose last notice some subscriber lacks. */
  int getUnconvergedCount() {
    return unconvergedCount;
  }

  int getWrongValueCount() {
    return wrongValueCount;
  }

  private void checkResult(LookupResult result) {
    int fact = (int) result.getId();
    answerCount++;
    if (result.getStatus() != FactStatus.FACT_STATUS_VALID
        || subscribers.stream()
            .anyMatch(subscriber -> subscriber.getNoticedVersion(fact) < result.getVersion())) {
      unconvergedCount++;
    } else if (run.getGraph().getFunction(fact).getFamily().decodeDigest(result.getValue())
        != expectedDigests[fact]) {
      wrongValueCount++;
    }
  }
}
