package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks every operation of a recorded history against the promises, on all cores. Thread-safe.
 *
 * <p>A history that is too large for one machine is divided by {@link
 * dev.factd.checker.history.HistorySplitter}. The verdict is then the combination of every
 * partition's {@link #checkFacts} and one {@link #checkEvidenceOnly}.
 */
public final class Checker implements AutoCloseable {
  private static final List<Validator> VALIDATORS =
      List.of(
          new DurabilityValidator(),
          new DeletionValidator(),
          new FreshnessValidator(),
          new CommitValidator(),
          new FenceValidator(),
          new NoticeValidator(),
          new WithdrawalValidator(),
          QuorumValidator.MINORITY,
          QuorumValidator.REJOIN,
          new RejoinValidator(),
          new ValueValidator(),
          new NeedlessStaleValidator());

  private final History history;
  private final Partition partition;
  private final Run run;

  /** Indexes the files under {@code historyDirectory}, whose writers must have been closed. */
  public Checker(Path historyDirectory, Oracle oracle, Partition partition) throws IOException {
    this.partition = partition;
    history = new History(historyDirectory);
    try {
      run = new Run(history, oracle, partition);
    } catch (RuntimeException e) {
      history.close();
      throw e;
    }
  }

  /** Checks all facts and evidence records. */
  public static CheckResult checkHistory(Path historyDirectory, Oracle oracle) throws IOException {
    Partition whole = Partition.createWhole(oracle.getFactCount());
    try (Checker checker = new Checker(historyDirectory, oracle, whole)) {
      return checker.checkFacts().combine(checker.checkEvidence());
    }
  }

  /** Checks the evidence records, and ignores the events of facts. */
  public static CheckResult checkEvidenceOnly(Path historyDirectory, Oracle oracle)
      throws IOException {
    try (Checker checker = new Checker(historyDirectory, oracle, Partition.createWhole(0))) {
      return checker.checkEvidence();
    }
  }

  /** {@code range} must be in this checker's partition. */
  public AnnouncedCommits getAnnouncedCommits(int range) {
    return run.getAnnouncedCommits(range);
  }

  /** Checks the facts of this checker's partition. */
  public CheckResult checkFacts() {
    Findings findings = new Findings();
    int factCount =
        partition.streamRanges().parallel().map(range -> checkRange(findings, range)).sum();
    return findings.createResult(factCount);
  }

  @Override
  public void close() {
    history.close();
  }

  /** Returns the range's fact count. Its facts often share inputs, so they share one cache. */
  private int checkRange(Findings findings, int range) {
    Evaluator evaluator = new Evaluator(run);
    int firstFact = partition.partitioning().getFirstFact(range);
    int endFact = partition.partitioning().getEndFact(range);
    for (int fact = firstFact; fact < endFact; fact++) {
      FactHistory factHistory = new FactHistory(fact, run, evaluator, findings);
      VALIDATORS.forEach(validator -> validator.checkFact(factHistory));
    }
    return endFact - firstFact;
  }

  private CheckResult checkEvidence() {
    Findings findings = new Findings();
    IntStream.range(0, run.oracle.getEvidenceCount())
        .parallel()
        .forEach(evidence -> checkRecord(findings, evidence));
    return findings.createResult(0);
  }

  private void checkRecord(Findings findings, int evidence) {
    List<Event> events = run.readEvidenceEvents(evidence);
    findings.operationCount.add(
        events.stream().filter(event -> !(event instanceof Event.FinalEvidence)).count());
    EvidenceHistory evidenceHistory = new EvidenceHistory(evidence, events, run, findings);
    VALIDATORS.forEach(validator -> validator.checkEvidence(evidenceHistory));
  }
}
