package dev.factd.bench.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
  private final StaticGraph graph =
      new StaticGraph(WorkloadParser.parseFile(Path.of("../../workloads/compare-smoke.json")));
  private final EvidenceHistory history = new EvidenceHistory(graph.model);
  private final int quote = graph.model.parseId("quote/0");
  private final int rate = graph.model.parseId("fx_rate/0");
  private final int cost = graph.model.parseId("supplier_cost/0");

  @Test
  void rejectsValueThatPredatesAnAcknowledgedWrite() {
    recordWrite(rate, 100, 200);
    assertThat(isAccepted(Set.of(), new Interval(201, 300))).isFalse();
    assertThat(isAccepted(Set.of(rate), new Interval(201, 300))).isTrue();
  }

  @Test
  void rejectsValueOfWriteThatWasNotYetSent() {
    recordWrite(rate, 100, 200);
    assertThat(isAccepted(Set.of(rate), new Interval(0, 99))).isFalse();
    assertThat(isAccepted(Set.of(), new Interval(0, 99))).isTrue();
  }

  @Test
  void acceptsEachCombinationOfConcurrentWrites() {
    recordWrite(rate, 100, 200);
    recordWrite(cost, 100, 200);
    List<Set<Integer>> combinations =
        List.of(Set.of(), Set.of(rate), Set.of(cost), Set.of(rate, cost));
    assertThat(combinations).allMatch(records -> isAccepted(records, new Interval(150, 160)));
    assertThat(
            isAccepted(
                Set.of(graph.getInputs(graph.model.parseId("tax_estimate/0"))[1]),
                new Interval(150, 160)))
        .isFalse();
  }

  private void recordWrite(int evidence, long sendNanos, long acknowledgeNanos) {
    history.recordWrite(
        evidence,
        new EvidenceHistory.Write(
            2, graph.model.computeEvidenceDigest(evidence, 1), sendNanos, acknowledgeNanos));
  }

  private boolean isAccepted(Set<Integer> changedRecords, Interval interval) {
    long[] digests =
        graph.computeAllDigests(
            id -> graph.model.computeEvidenceDigest(id, changedRecords.contains(id) ? 1 : 0));
    AnswerChecker checker = new AnswerChecker(graph, history);
    checker.checkAnswer(new Answer(quote, 1, digests[quote], true), interval);
    return checker.getViolationCount() == 0;
  }
}
