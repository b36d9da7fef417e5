package dev.factd.bench.graph;

import com.google.common.primitives.Ints;
import dev.factd.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The inputs, value and compute time of each fact of one family, derived from the seed. Immutable.
 *
 * <p>An input reference is an evidence id, or the bitwise complement of a fact id.
 */
public final class FactFunctionModel {
  /** The 99th percentile of the standard normal distribution. */
  private static final double NORMAL_P99 = 2.3263478740408408;

  /** Reads the digests of inputs, in the order of their references. */
  @FunctionalInterface
  public interface InputReader {
    long[] readDigests(int[] references);
  }

  private record InputGroup(
      Family source, int count, IndexSampler sampler, @Nullable Family switchFamily) {
    int writeReferences(int factIndex, long shift, int[] references, int offset) {
      for (int input = 0; input < count; input++) {
        long index = sampler.sampleIndex((long) factIndex * count + input);
        references[offset + input] =
            source.getReference((int) (shift == 0 ? index : (index + shift) % source.count()));
      }
      return offset + count;
    }
  }

  private final Family family;
  private final Workload.FactFamily specification;
  private final InputGroup[] staticGroups;
  private final InputGroup[] switchedGroups;
  private final Family[] switchFamilies;
  private final int staticInputCount;
  private final int switchedInputCount;
  private final long valueSeed;
  private final long unchangedSeed;
  private final long sleepSeed;

  FactFunctionModel(
      Family family,
      Workload.FactFamily specification,
      long seed,
      Function<String, Family> byName) {
    this.family = family;
    this.specification = specification;
    valueSeed = Hashes.combine(seed, -1);
    unchangedSeed = Hashes.combine(seed, -2);
    sleepSeed = Hashes.combine(seed, -3);
    List<InputGroup> groups = new ArrayList<>();
    for (Workload.Input input : specification.inputs()) {
      Family source = byName.apply(input.from());
      long groupSeed = Hashes.combine(seed, groups.size());
      groups.add(
          new InputGroup(
              source,
              input.count(),
              IndexSampler.create(input.selector(), source.count(), groupSeed, ~groupSeed),
              input.switchOn() == null ? null : byName.apply(input.switchOn())));
    }
    Predicate<InputGroup> isSwitched = group -> group.switchFamily() != null;
    staticGroups = groups.stream().filter(isSwitched.negate()).toArray(InputGroup[]::new);
    switchedGroups = groups.stream().filter(isSwitched).toArray(InputGroup[]::new);
    switchFamilies =
        groups.stream().filter(isSwitched).map(InputGroup::switchFamily).toArray(Family[]::new);
    switchedInputCount = groups.stream().filter(isSwitched).mapToInt(InputGroup::count).sum();
    staticInputCount =
        groups.stream().mapToInt(InputGroup::count).sum()
            - switchedInputCount
            + switchFamilies.length;
  }

  public Family getFamily() {
    return family;
  }

  public boolean readsFrom(Family source) {
    return specification.inputs().stream().anyMatch(input -> input.from().equals(source.name()));
  }

  /** Returns whether the values of {@code evidence} select inputs. */
  public boolean switchesOn(Family evidence) {
    return List.of(switchFamilies).contains(evidence);
  }

  public double getFailureFraction() {
    return specification.failureFraction();
  }

  /** Returns the inputs that depend on no value: the switch_on records first, then the others. */
  public int[] listStaticInputs(int fact) {
    int factIndex = fact - family.firstId();
    int[] references = new int[staticInputCount];
    int offset = 0;
    for (Family switchFamily : switchFamilies) {
      references[offset++] = switchFamily.getReference(factIndex % switchFamily.count());
    }
    for (InputGroup group : staticGroups) {
      offset = group.writeReferences(factIndex, 0, references, offset);
    }
    return references;
  }

  /** Returns all inputs, given the digest of each evidence record. */
  public int[] listInputs(int fact, IntToLongFunction evidenceDigests) {
    int[] references = listStaticInputs(fact);
    if (switchedInputCount == 0) {
      return references;
    }
    long[] switchDigests = new long[switchFamilies.length];
    for (int index = 0; index < switchDigests.length; index++) {
      switchDigests[index] = evidenceDigests.applyAsLong(references[index]);
    }
    return Ints.concat(references, listSwitchedInputs(fact, switchDigests));
  }

  /**
   * Reads the fact's inputs, in at most two batches, and returns the digest of its value.
   *
   * @param parameter the decimal number in the definition's parameters, or 0 if they are empty
   */
  public long computeDigest(int fact, long parameter, InputReader reader) {
    long keyHash = Hashes.combine(valueSeed, fact) + parameter;
    long[] staticDigests = reader.readDigests(listStaticInputs(fact));
    long hash = combineAll(keyHash, staticDigests);
    if (switchedInputCount > 0) {
      hash = combineAll(hash, reader.readDigests(listSwitchedInputs(fact, staticDigests)));
    }
    boolean ignoresInputs =
        Hashes.toFraction(Hashes.combine(unchangedSeed, fact)) < specification.unchangedFraction();
    return Values.toDigest(ignoresInputs ? keyHash : hash, family.valueBytes());
  }

  /** Returns the fact's nominal sleep. */
  public long computeSleepNanos(int fact) {
    double median = specification.medianComputeMillis();
    if (median == 0) {
      return 0;
    }
    double sigma = Math.log(specification.p99ComputeMillis() / median) / NORMAL_P99;
    double normal = new SplittableRandom(Hashes.combine(sleepSeed, fact)).nextGaussian();
    return Math.round(1e6 * median * Math.exp(sigma * normal));
  }

  private int[] listSwitchedInputs(int fact, long[] switchDigests) {
    int[] references = new int[switchedInputCount];
    int offset = 0;
    for (int index = 0; index < switchedGroups.length; index++) {
      InputGroup group = switchedGroups[index];
      int shift = Hashes.toIndex(Hashes.combine(0, switchDigests[index]), group.source().count());
      offset = group.writeReferences(fact - family.firstId(), shift, references, offset);
    }
    return references;
  }

  private static long combineAll(long initialHash, long[] digests) {
    long hash = initialHash;
    for (long digest : digests) {
      hash = Hashes.combine(hash, digest);
    }
    return hash;
  }
}
