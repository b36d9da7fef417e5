package dev.factd.bench.graph;

import com.google.common.math.LongMath;
import dev.factd.bench.workload.Workload.Selector;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Maps the number of a draw to an index, with a selector's distribution. Immutable. */
@FunctionalInterface
public interface IndexSampler {
  int sampleIndex(long drawNumber);

  /**
   * Creates a sampler over [0, size). Samplers with the same {@code rankSeed} have the same most
   * frequent indexes; {@code drawSeed} determines the sequence.
   */
  static IndexSampler create(Selector selector, int size, long rankSeed, long drawSeed) {
    return switch (selector.kind()) {
      case MODULO -> drawNumber -> (int) (drawNumber % size);
      case UNIFORM -> drawNumber -> Hashes.toIndex(Hashes.combine(drawSeed, drawNumber), size);
      case ZIPF -> createZipf(selector.theta(), size, rankSeed, drawSeed);
    };
  }

  private static IndexSampler createZipf(double theta, int size, long rankSeed, long drawSeed) {
    var prototype =
        RejectionInversionZipfSampler.of(new SplittableRandom(drawSeed)::nextLong, size, theta);
    long multiplier = findCoprime(Hashes.toIndex(Hashes.combine(rankSeed, 0), size), size);
    long offset = Hashes.toIndex(Hashes.combine(rankSeed, 1), size);
    return drawNumber -> {
      var random = new SplittableRandom(Hashes.combine(drawSeed, drawNumber));
      DiscreteSampler ranks = prototype.withUniformRandomProvider(random::nextLong);
      // A permutation of [0, size), because multiplier and size are coprime.
      return (int) ((ranks.sample() * multiplier + offset) % size);
    };
  }

  private static long findCoprime(long start, int size) {
    long candidate = start;
    while (LongMath.gcd(candidate, size) != 1) {
      candidate++;
    }
    return candidate;
  }
}
