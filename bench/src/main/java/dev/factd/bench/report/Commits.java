package dev.factd.bench.report;

import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.bench.sample.Samples;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The commits of the measurement, joined from attempts and notices by fact and version. A commit
 * that needed no worker has only notices. Immutable after construction.
 */
final class Commits {
  /** The time of a commit that is not in the samples. */
  static final long ABSENT = Long.MIN_VALUE;

  private static final int STRIPE_COUNT = 251;

  /** The times at which one fact's commits were first observed, in version order. */
  record FactCommits(int fact, List<Long> observedNanos) {}

  private final Long2LongOpenHashMap[] observedNanos = createStripes();
  private final Long2LongOpenHashMap[] sentNanos = createStripes();

  Commits(Samples<AttemptSample> attempts, Samples<NoticeSample> notices) {
    attempts.stream()
        .filter(AttemptSample::isAccepted)
        .forEach(
            attempt -> {
              putMinimum(sentNanos, attempt.fact(), attempt.version(), attempt.returnNanos());
              putMinimum(observedNanos, attempt.fact(), attempt.version(), attempt.endNanos());
            });
    notices.stream()
        .forEach(
            each -> putMinimum(observedNanos, each.fact(), each.version(), each.receiveNanos()));
  }

  /** Returns when the commit's worker or a subscriber first learned that it was accepted. */
  long getObservedNanos(int fact, int version) {
    return observedNanos[fact % STRIPE_COUNT].get(createKey(fact, version));
  }

  /** Returns when the commit's function returned. */
  long getSentNanos(int fact, int version) {
    return sentNanos[fact % STRIPE_COUNT].get(createKey(fact, version));
  }

  LongStream streamObservedNanos() {
    return Arrays.stream(observedNanos).flatMapToLong(stripe -> stripe.values().longStream());
  }

  /** Returns a parallel stream over the facts that have a commit. */
  Stream<FactCommits> streamFacts() {
    return Arrays.stream(observedNanos)
        .parallel()
        .mapMulti(
            (stripe, consumer) -> {
              long[] keys = stripe.keySet().longStream().sorted().toArray();
              int start = 0;
              for (int end = 1; end <= keys.length; end++) {
                int fact = (int) (keys[start] >>> Integer.SIZE);
                if (end == keys.length || keys[end] >>> Integer.SIZE != fact) {
                  List<Long> times = Arrays.stream(keys, start, end).map(stripe).boxed().toList();
                  consumer.accept(new FactCommits(fact, times));
                  start = end;
                }
              }
            });
  }

  private static Long2LongOpenHashMap[] createStripes() {
    Long2LongOpenHashMap[] stripes =
        IntStream.range(0, STRIPE_COUNT)
            .mapToObj(_ -> new Long2LongOpenHashMap())
            .toArray(Long2LongOpenHashMap[]::new);
    Arrays.stream(stripes).forEach(stripe -> stripe.defaultReturnValue(ABSENT));
    return stripes;
  }

  private static void putMinimum(
      Long2LongOpenHashMap[] stripes, int fact, int version, long nanos) {
    Long2LongOpenHashMap stripe = stripes[fact % STRIPE_COUNT];
    synchronized (stripe) {
      stripe.mergeLong(createKey(fact, version), nanos, Math::min);
    }
  }

  private static long createKey(int fact, int version) {
    return (long) fact << Integer.SIZE | Integer.toUnsignedLong(version);
  }
}
