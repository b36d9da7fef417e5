package dev.factd.bench.postgres;

import dev.factd.bench.timing.Interval;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Compares answers with values recomputed from the evidence history. Thread-safe. */
final class AnswerChecker {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 10;

  private final StaticGraph graph;
  private final EvidenceHistory history;
  private final LongAdder checkedCount = new LongAdder();
  private final AtomicLong violationCount = new AtomicLong();

  AnswerChecker(StaticGraph graph, EvidenceHistory history) {
    this.graph = graph;
    this.history = history;
  }

  /**
   * A VALID answer must derive from evidence that was current during {@code interval}. Call it
   * after all writes have ended.
   */
  void checkAnswer(Answer answer, Interval interval) {
    if (answer.isValid()) {
      checkedCount.increment();
      if (!matchesEvidence(answer, interval, Map.of())) {
        reportViolation(answer + " matches no evidence that was current during " + interval);
      }
    }
  }

  /** With no write or repair in progress, the answer must be VALID. */
  void checkQuiescentAnswer(Answer answer, long expectedDigest) {
    checkedCount.increment();
    if (!answer.isValid() || answer.digest() != expectedDigest) {
      reportViolation(answer + " is not VALID with digest " + expectedDigest);
    }
  }

  void checkNoticeCount(long noticeCount, long commitCount) {
    if (noticeCount != commitCount) {
      reportViolation(
          String.format(
              Locale.ROOT, "a subscriber got %d notices for %d commits", noticeCount, commitCount));
    }
  }

  long getCheckedCount() {
    return checkedCount.sum();
  }

  long getViolationCount() {
    return violationCount.get();
  }

  /** Searches the combinations of possible digests that extend {@code chosenDigests}. */
  private boolean matchesEvidence(
      Answer answer, Interval interval, Map<Integer, Long> chosenDigests) {
    Map<Integer, Long> digests = new HashMap<>(chosenDigests);
    IntList ambiguousRecords = new IntArrayList();
    if (computeDigest(~answer.fact(), interval, digests, ambiguousRecords) == answer.digest()) {
      return true;
    }
    if (ambiguousRecords.isEmpty()) {
      return false;
    }
    int evidence = ambiguousRecords.getInt(0);
    Map<Integer, Long> extendedDigests = new HashMap<>(chosenDigests);
    for (long digest : history.listPossibleDigests(evidence, interval)) {
      extendedDigests.put(evidence, digest);
      if (matchesEvidence(answer, interval, extendedDigests)) {
        return true;
      }
    }
    return false;
  }

  /** Uses the oldest possible digest of each record that is not in {@code digests}. */
  private long computeDigest(
      int reference, Interval interval, Map<Integer, Long> digests, IntList ambiguousRecords) {
    Long digest = digests.get(reference);
    if (digest != null) {
      return digest;
    }
    if (reference < 0) {
      digest =
          graph.computeDigest(
              ~reference, input -> computeDigest(input, interval, digests, ambiguousRecords));
    } else {
      List<Long> possibleDigests = history.listPossibleDigests(reference, interval);
      if (possibleDigests.size() > 1) {
        ambiguousRecords.add(reference);
      }
      digest = possibleDigests.getFirst();
    }
    digests.put(reference, digest);
    return digest;
  }

  private void reportViolation(String message) {
    if (violationCount.incrementAndGet() <= MAX_PRINTED_VIOLATION_COUNT) {
      System.err.println("Violation: " + message);
    }
  }
}
