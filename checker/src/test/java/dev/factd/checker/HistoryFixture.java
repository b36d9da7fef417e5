package dev.factd.checker;

import static dev.factd.checker.history.Event.ANY_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.AttemptOutcome;
import dev.factd.checker.history.Event.Input;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.HistorySplitter;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.checker.history.Partitioning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Builds histories over a small graph, with times in milliseconds. Every history starts with RATE =
 * 1 at revision 1, and COST = 10 committed as version 1 and announced by time 40.
 */
abstract class HistoryFixture {
  static final int RATE = 0;
  static final int SWITCH = 1;
  static final int OTHER_RATE = 2;

  /** 10 * RATE. */
  static final int COST = 0;

  /** COST + 1. */
  static final int QUOTE = 1;

  /** Reads COST, and is always 7. */
  static final int ROUNDED = 2;

  /** RATE if SWITCH is even, otherwise OTHER_RATE. */
  static final int SELECTED = 3;

  static final int LEASE_TIMEOUT_MS = 10_000;

  private static final Oracle ORACLE =
      new Oracle() {
        @Override
        public int getFactCount() {
          return 4;
        }

        @Override
        public int getEvidenceCount() {
          return 3;
        }

        @Override
        public long computeDigest(int fact, Inputs inputs) {
          return switch (fact) {
            case COST -> 10 * inputs.readEvidence(RATE);
            case QUOTE -> inputs.readFact(COST) + 1;
            case ROUNDED -> Math.min(inputs.readFact(COST), 7);
            default ->
                inputs.readEvidence(inputs.readEvidence(SWITCH) % 2 == 0 ? RATE : OTHER_RATE);
          };
        }

        @Override
        public long computeInitialDigest(int evidence) {
          return evidence + 1L;
        }

        @Override
        public String getFactKey(int fact) {
          return "fact/" + fact;
        }

        @Override
        public String getEvidenceKey(int evidence) {
          return "evidence/" + evidence;
        }
      };

  @TempDir Path directory;
  @TempDir Path partitionDirectory;
  final List<Event> events = new ArrayList<>();

  /** Events of a process on another machine. */
  final List<Event> remoteEvents = new ArrayList<>();

  private final long baseNanos = System.nanoTime();
  private long sequence;

  @BeforeEach
  void addInitialLoad() {
    events.add(new Event.Subscription(0, toNanos(0)));
    addWrite(RATE, 1, 10, 1);
    addAttempt(COST, 10, 20, 30, 1, createRateInput(1, 1));
    addNotice(COST, 1, 1, 40);
  }

  long toNanos(long millis) {
    return baseNanos + millis * 1_000_000;
  }

  static Input createRateInput(long version, long value) {
    return new Input(false, RATE, version, value);
  }

  /** Adds a write of client 0 that is acknowledged 5 ms after {@code sendMs}. */
  void addWrite(int evidence, long value, long sendMs, long revision) {
    addWrite(evidence, value, 0, ANY_NODE, sendMs, sendMs + 5, WriteOutcome.APPLIED, revision);
  }

  void addWrite(
      int evidence,
      long value,
      int client,
      int node,
      long sendMs,
      long endMs,
      WriteOutcome outcome,
      long revision) {
    events.add(
        new Event.Write(
            evidence,
            value,
            client,
            ++sequence,
            node,
            toNanos(sendMs),
            toNanos(endMs),
            outcome,
            revision));
  }

  void addUnknownWrite(int evidence, long value, long sendMs) {
    addWrite(evidence, value, 0, ANY_NODE, sendMs, sendMs + 5, WriteOutcome.UNKNOWN, 0);
  }

  /** Adds a lookup at node 0 that takes 2 ms. */
  void addLookup(int fact, long startMs, Status status, long version, long value) {
    events.add(
        new Event.Lookup(
            fact, 0, toNanos(startMs), toNanos(startMs + 2), status, version, value, 0, 0));
  }

  /**
   * Adds an attempt of worker 0 at node 0, whose token counter is {@code leaseMs} and whose outcome
   * arrives 5 ms after {@code sendMs}. It is rejected if {@code version} is 0.
   */
  void addAttempt(int fact, long value, long leaseMs, long sendMs, long version, Input... inputs) {
    events.add(
        new Event.Attempt(
            fact,
            new Event.Lease(0, 0, 1, leaseMs, LEASE_TIMEOUT_MS, toNanos(leaseMs)),
            List.of(inputs),
            value,
            toNanos(sendMs),
            toNanos(sendMs + 5),
            version == 0 ? AttemptOutcome.REJECTED_FENCED : AttemptOutcome.ACCEPTED,
            version,
            0));
  }

  void addNotice(int fact, long version, long revision, long receiveMs) {
    events.add(
        new Event.Notice(fact, 0, toNanos(receiveMs), version, revision, Event.NoticeKind.CHANGED));
  }

  void addFault(Event.FaultKind kind, int target, long startMs, long endMs) {
    events.add(new Event.Fault(kind, target, toNanos(startMs), toNanos(endMs)));
  }

  /** RATE = 2 at revision 2 by time 105, and COST = 20 announced as version 2 by time 140. */
  void addRepairedChange() {
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 120, 130, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 140);
  }

  void removeSubscriber() {
    events.removeIf(event -> event instanceof Event.Notice || event instanceof Event.Subscription);
  }

  /** Checks the history, and asserts that exactly these rules are broken, also in partitions. */
  CheckResult assertBrokenRules(Rule... rules) throws IOException {
    try (HistoryWriter local = new HistoryWriter(directory, "local", 0);
        HistoryWriter remote = new HistoryWriter(directory, "remote", 1)) {
      events.forEach(local::append);
      remoteEvents.forEach(remote::append);
    }
    CheckResult result = Checker.checkHistory(directory, ORACLE);
    assertThat(result.violationCounts().keySet())
        .as("rules broken by %s", result.violations())
        .containsExactlyInAnyOrder(rules);
    assertThat(result.checkedOperationCount()).isEqualTo(result.operationCount());
    assertThat(checkPartitions())
        .usingRecursiveComparison()
        .ignoringFields("violations")
        .isEqualTo(result);
    return result;
  }

  /** Splits the history so that COST is in another partition than QUOTE and ROUNDED. */
  private CheckResult checkPartitions() throws IOException {
    Partitioning partitioning = Partitioning.create(ORACLE.getFactCount(), 3);
    for (int index = 0; index < partitioning.partitionCount(); index++) {
      Files.createDirectories(partitionDirectory.resolve(Integer.toString(index)));
    }
    int selectedOwner = partitioning.getRangeOwner(partitioning.getRange(SELECTED));
    HistorySplitter.splitHistory(
        directory,
        partitioning,
        evidence -> evidence == RATE ? HistorySplitter.ALL_PARTITIONS : selectedOwner,
        this::writePartitionFile);
    List<Checker> checkers = new ArrayList<>();
    IntFunction<AnnouncedCommits> fetcher =
        range -> checkers.get(partitioning.getRangeOwner(range)).getAnnouncedCommits(range);
    try {
      for (int index = 0; index < partitioning.partitionCount(); index++) {
        Path files = partitionDirectory.resolve(Integer.toString(index));
        checkers.add(new Checker(files, ORACLE, new Partition(partitioning, index, fetcher)));
      }
      return checkers.stream()
          .map(Checker::checkFacts)
          .reduce(Checker.checkEvidenceOnly(directory, ORACLE), CheckResult::combine);
    } finally {
      checkers.forEach(Checker::close);
    }
  }

  private void writePartitionFile(byte[] content, int partition) {
    try {
      Path files = partitionDirectory.resolve(Integer.toString(partition));
      Files.write(Files.createTempFile(files, "part-", ".history"), content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CheckResult assertLegal() throws IOException {
    return assertBrokenRules();
  }
}
