package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Checks every operation of a recorded history against the promises, on all cores. */
public final class Checker {
  /** Consecutive facts often share inputs, so each task takes a range and keeps one cache. */
  private static final int MAX_TASK_COUNT = 2048;

  private static final List<Validator> VALIDATORS =
      List.of(
          new DurabilityValidator(),
          new FreshnessValidator(),
          new CommitValidator(),
          new FenceValidator(),
          new NoticeValidator(),
          QuorumValidator.MINORITY,
          QuorumValidator.REJOIN,
          new ValueValidator(),
          new NeedlessStaleValidator());

  private Checker() {}

  /** Checks the files under {@code historyDirectory}, whose writers must have been closed. */
  public static CheckResult checkHistory(Path historyDirectory, Oracle oracle) throws IOException {
    try (History history = new History(historyDirectory)) {
      Run run = new Run(history, oracle);
      Findings findings = new Findings();
      int factCount = oracle.getFactCount();
      int taskSize = Math.max(64, Math.ceilDiv(factCount, MAX_TASK_COUNT));
      IntStream.range(0, Math.ceilDiv(factCount, taskSize))
          .parallel()
          .map(task -> task * taskSize)
          .forEach(
              first -> checkFacts(run, findings, first, Math.min(factCount, first + taskSize)));
      IntStream.range(0, oracle.getEvidenceCount())
          .parallel()
          .forEach(evidence -> checkEvidence(run, findings, evidence));
      return findings.createResult(factCount);
    }
  }

  private static void checkFacts(Run run, Findings findings, int firstFact, int endFact) {
    Evaluator evaluator = new Evaluator(run);
    for (int fact = firstFact; fact < endFact; fact++) {
      FactHistory history = new FactHistory(fact, run, evaluator, findings);
      VALIDATORS.forEach(validator -> validator.checkFact(history));
    }
  }

  private static void checkEvidence(Run run, Findings findings, int evidence) {
    List<Event> events = run.index.readEvidenceEvents(evidence);
    findings.operationCount.add(
        events.stream().filter(event -> !(event instanceof Event.FinalEvidence)).count());
    EvidenceHistory history = new EvidenceHistory(evidence, events, run, findings);
    VALIDATORS.forEach(validator -> validator.checkEvidence(history));
  }
}
