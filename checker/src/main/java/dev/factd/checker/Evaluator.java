package dev.factd.checker;

import dev.factd.checker.EvidenceTimeline.Alternative;
import dev.factd.checker.EvidenceTimeline.Version;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Recomputes facts at any revision through the oracle. Owned by one thread. */
final class Evaluator {
  private static final int CACHE_SET_COUNT = 4096;
  private static final int CACHE_WAY_COUNT = 8;
  // An evaluation with this many uncached reads is kept for the whole check.
  private static final int COSTLY_READ_COUNT = 256;
  private static final int MAX_COMBINATION_COUNT = 20_000;

  /** Too many combinations of writes with unknown outcomes could explain an answer. */
  static final class UndecidedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Run run;
  // Each set holds the most recent evaluations first.
  private final @Nullable Evaluation[] cache = new Evaluation[CACHE_SET_COUNT * CACHE_WAY_COUNT];

  // A costly evaluation counts as one read of its dependent, because it is never repeated.
  private long readCount;

  Evaluator(Run run) {
    this.run = run;
  }

  /** Evaluates on the assumption that no write was applied without being seen. */
  Evaluation evaluate(int fact, long revision) {
    int first = fact % CACHE_SET_COUNT * CACHE_WAY_COUNT;
    for (int i = first; i < first + CACHE_WAY_COUNT; i++) {
      Evaluation cached = cache[i];
      if (cached != null
          && cached.fact() == fact
          && cached.fromRevision() <= revision
          && revision < cached.untilRevision()) {
        return cached;
      }
    }
    Evaluation evaluation = findOrCompute(fact, revision);
    System.arraycopy(cache, first, cache, first + 1, CACHE_WAY_COUNT - 1);
    cache[first] = evaluation;
    return evaluation;
  }

  private Evaluation findOrCompute(int fact, long revision) {
    Evaluations known = run.costlyEvaluations.get(fact);
    Evaluation evaluation = known == null ? null : known.findAt(revision);
    if (evaluation == null) {
      long startReadCount = readCount;
      evaluation = new Reader(revision, null).compute(fact);
      if (readCount - startReadCount >= COSTLY_READ_COUNT) {
        run.costlyEvaluations.computeIfAbsent(fact, _ -> new Evaluations()).add(evaluation);
        readCount = startReadCount;
      }
    }
    return evaluation;
  }

  /** Returns an evaluation at {@code revision} that meets the condition, if one is possible. */
  @Nullable Evaluation findAt(int fact, long revision, Predicate<Evaluation> condition) {
    Evaluation evaluation = evaluate(fact, revision);
    if (condition.test(evaluation)) {
      return evaluation;
    }
    if (!evaluation.isUncertain()) {
      return null;
    }
    Assumptions assumptions = new Assumptions();
    for (int i = 0; i < MAX_COMBINATION_COUNT; i++) {
      evaluation = new Reader(revision, assumptions).compute(fact);
      if (condition.test(evaluation)) {
        return evaluation;
      }
      if (!assumptions.advance()) {
        return null;
      }
    }
    throw new UndecidedException();
  }

  /**
   * Returns the first evaluation at {@code minRevision} or later that has this digest and whose
   * writes may have been sent by {@code endNanos}.
   */
  @Nullable Evaluation findFrom(int fact, long minRevision, long endNanos, long digest) {
    // Alternatives are costly and rarely needed, so they are tried last.
    Evaluation match =
        findAssumedFrom(fact, minRevision, endNanos, each -> each.digest() == digest);
    return match != null ? match : findAlternativeFrom(fact, minRevision, endNanos, digest);
  }

  /** Like {@link #findFrom}, with any condition and the assumption of {@link #evaluate}. */
  @Nullable Evaluation findAssumedFrom(
      int fact, long minRevision, long endNanos, Predicate<Evaluation> condition) {
    for (long revision = minRevision; revision != EvidenceTimeline.NO_REVISION; ) {
      Evaluation evaluation = evaluate(fact, revision);
      if (Times.isBefore(endNanos, evaluation.sendNanos())) {
        break;
      }
      if (condition.test(evaluation)) {
        return evaluation;
      }
      revision = evaluation.untilRevision();
    }
    return null;
  }

  private @Nullable Evaluation findAlternativeFrom(
      int fact, long minRevision, long endNanos, long digest) {
    for (long revision = minRevision; revision != EvidenceTimeline.NO_REVISION; ) {
      if (Times.isBefore(endNanos, evaluate(fact, revision).sendNanos())) {
        break;
      }
      // An alternative may select another closure, which changes at other revisions.
      long[] nextRevision = {EvidenceTimeline.NO_REVISION};
      Evaluation match =
          findAt(
              fact,
              revision,
              evaluation -> {
                nextRevision[0] = Math.min(nextRevision[0], evaluation.untilRevision());
                return evaluation.digest() == digest;
              });
      if (match != null) {
        return match;
      }
      revision = nextRevision[0];
    }
    return null;
  }

  /** Enumerates, depth first, one value for each uncertain record that an evaluation reads. */
  private static final class Assumptions {
    private final LinkedHashMap<Integer, List<Long>> remainingDigests = new LinkedHashMap<>();
    private final Map<Integer, Evaluation> evaluations = new HashMap<>();

    long getDigest(int evidence, Version version, long revision) {
      return remainingDigests
          .computeIfAbsent(evidence, _ -> listDigests(version, revision))
          .getLast();
    }

    /** Returns false after the last combination. */
    boolean advance() {
      evaluations.clear();
      while (!remainingDigests.isEmpty()) {
        List<Long> digests = remainingDigests.lastEntry().getValue();
        digests.removeLast();
        if (!digests.isEmpty()) {
          return true;
        }
        remainingDigests.pollLastEntry();
      }
      return false;
    }

    private static List<Long> listDigests(Version version, long revision) {
      List<Long> digests = new ArrayList<>();
      for (Alternative alternative : version.alternatives()) {
        if (revision < alternative.untilRevision()) {
          digests.add(alternative.write().digest());
        }
      }
      digests.add(version.digest());
      return digests;
    }
  }

  /** Supplies the inputs of one fact and summarizes its closure. */
  private final class Reader implements Oracle.Inputs {
    private final long revision;
    private final @Nullable Assumptions assumptions;
    private long fromRevision;
    private long untilRevision = EvidenceTimeline.NO_REVISION;
    private int supersededBy = -1;
    private long sendNanos = Times.UNKNOWN;
    private long nextSendNanos = Times.NEVER;
    private boolean hasOverwrite;
    private boolean isUncertain;

    Reader(long revision, @Nullable Assumptions assumptions) {
      this.revision = revision;
      this.assumptions = assumptions;
    }

    Evaluation compute(int fact) {
      long digest = run.oracle.computeDigest(fact, this);
      return new Evaluation(
          fact,
          digest,
          fromRevision,
          untilRevision,
          supersededBy,
          sendNanos,
          nextSendNanos,
          hasOverwrite,
          isUncertain);
    }

    @Override
    public long readEvidence(int evidence) {
      readCount++;
      EvidenceTimeline timeline = run.getTimeline(evidence);
      Version version = timeline.getVersion(revision);
      addRevisions(version.revision(), version.untilRevision(), evidence);
      addSendTimes(version.sendNanos(), version.nextSendNanos());
      hasOverwrite |= timeline.isOverwrite(version);
      isUncertain |= !version.alternatives().isEmpty();
      long digest =
          assumptions == null || version.alternatives().isEmpty()
              ? version.digest()
              : assumptions.getDigest(evidence, version, revision);
      return digest == Event.DELETED_DIGEST ? 0 : digest;
    }

    @Override
    public long readFact(int fact) {
      readCount++;
      Evaluation input = evaluate(fact, revision);
      if (assumptions != null && input.isUncertain()) {
        input = assumptions.evaluations.get(fact);
        if (input == null) {
          input = new Reader(revision, assumptions).compute(fact);
          assumptions.evaluations.put(fact, input);
        }
      }
      addRevisions(input.fromRevision(), input.untilRevision(), input.supersededBy());
      addSendTimes(input.sendNanos(), input.nextSendNanos());
      hasOverwrite |= input.hasOverwrite();
      isUncertain |= input.isUncertain();
      return input.digest();
    }

    private void addRevisions(long from, long until, int evidence) {
      fromRevision = Math.max(fromRevision, from);
      if (until < untilRevision) {
        untilRevision = until;
        supersededBy = evidence;
      }
    }

    private void addSendTimes(long inputSendNanos, long inputNextSendNanos) {
      sendNanos = Math.max(sendNanos, inputSendNanos);
      nextSendNanos = Times.getEarliest(nextSendNanos, inputNextSendNanos);
    }
  }
}
