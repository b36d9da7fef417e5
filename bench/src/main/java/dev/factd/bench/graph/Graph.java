package dev.factd.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.Oracle;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A workload's dependency graph, computed on demand from the seed, with no state per key. Facts and
 * evidence records each have dense ids, in the order of their families, so every input fact has a
 * lower id than its dependents. Immutable.
 */
public final class Graph implements Oracle {
  /** The first draw of a warm-up's lookups, so that they differ from those of the measurement. */
  public static final long FIRST_WARMUP_DRAW = 1L << 48;

  private static final Workload.Selector PEAK_SELECTOR =
      new Workload.Selector(Workload.Selector.Kind.ZIPF, 0.99);

  private static final int ROLLOUT_BUCKET_BITS = 10;

  // The same with or without a rollout, because participants get the workload without its events.
  private static final int IDS_PER_FUNCTION = 1 << ROLLOUT_BUCKET_BITS;

  private final long seed;
  private final Map<String, Family> familiesByName = new HashMap<>();
  private final Family[] evidenceFamilies;
  private final Family[] factFamilies;
  private final FactFunctionModel[] functions;
  private final Family probeFamily;
  private final int recordCount;
  private final boolean hasDefinitionChanges;

  // Without a rollout, a function needs one version, and no evaluation has to hash its key.
  private final int bucketCount;

  public Graph(Workload workload) {
    seed = workload.seed();
    hasDefinitionChanges = workload.isVerification();
    boolean hasRollout =
        workload.events().stream().anyMatch(Event.RolloutFunction.class::isInstance);
    bucketCount = hasRollout ? IDS_PER_FUNCTION : 1;
    List<Family> evidence = new ArrayList<>();
    workload
        .evidence()
        .forEach(e -> addFamily(evidence, e.name(), false, e.count(), e.valueBytes(), 0));
    List<Family> facts = new ArrayList<>();
    workload
        .facts()
        .forEach(f -> addFamily(facts, f.name(), true, f.count(), f.valueBytes(), f.tagCount()));
    evidenceFamilies = evidence.toArray(Family[]::new);
    factFamilies = facts.toArray(Family[]::new);
    recordCount = evidence.stream().mapToInt(Family::count).sum();
    functions = new FactFunctionModel[facts.size()];
    probeFamily =
        new Family(
            "bench.probe",
            false,
            recordCount + functions.length * IDS_PER_FUNCTION,
            1,
            Long.BYTES,
            0);
    for (int index = 0; index < functions.length; index++) {
      Family family = facts.get(index);
      functions[index] =
          new FactFunctionModel(
              family,
              workload.facts().get(index),
              deriveSeed("function " + family.name()),
              this::getFamily);
    }
  }

  /** Returns a seed that depends on the workload's seed and on {@code purpose}. */
  public long deriveSeed(String purpose) {
    return Hashes.combine(Hashes.combine(0, seed), purpose.hashCode());
  }

  /**
   * Returns the draws, from {@code size} members of a family, of the workload's lookup entry {@code
   * entryIndex}. Every system under test gets its traffic from these samplers.
   */
  public IndexSampler createLookupSampler(
      Family family, Workload.Selector selector, int size, int entryIndex) {
    return createSampler(family, selector, size, "lookups " + entryIndex);
  }

  /** Returns the draws of the workload's write entry {@code entryIndex}. */
  public IndexSampler createWriteSampler(
      Family family, Workload.Selector selector, int entryIndex) {
    return createSampler(family, selector, family.count(), "writes " + entryIndex);
  }

  /** Returns the draws of one closed-loop client. */
  public IndexSampler createPeakSampler(Family family, int clientIndex) {
    return createSampler(family, PEAK_SELECTOR, family.count(), "closed loop " + clientIndex);
  }

  private IndexSampler createSampler(
      Family family, Workload.Selector selector, int size, String purpose) {
    return IndexSampler.create(
        selector, size, deriveSeed("ranks " + family.name()), deriveSeed(purpose));
  }

  public Family getFamily(String name) {
    return Objects.requireNonNull(familiesByName.get(name), name);
  }

  public List<Family> getEvidenceFamilies() {
    return List.of(evidenceFamilies);
  }

  /** Returns the evidence families that some function reads, smallest first. */
  public List<Family> listInputEvidenceFamilies() {
    return Arrays.stream(evidenceFamilies)
        .filter(family -> Arrays.stream(functions).anyMatch(function -> function.readsFrom(family)))
        .sorted(Comparator.comparingInt(Family::count))
        .toList();
  }

  public List<FactFunctionModel> getFunctions() {
    return List.of(functions);
  }

  public FactFunctionModel getFunction(int fact) {
    return functions[findFamilyIndex(factFamilies, fact)];
  }

  public Family getEvidenceFamily(int evidence) {
    return evidence == getProbeId()
        ? probeFamily
        : evidenceFamilies[findFamilyIndex(evidenceFamilies, evidence)];
  }

  /** Returns the family of an input reference. */
  public Family getInputFamily(int reference) {
    return reference < 0 ? getFunction(~reference).getFamily() : getEvidenceFamily(reference);
  }

  public InputKey getInputKey(int reference) {
    return InputKey.newBuilder()
        .setKind(reference < 0 ? KeyKind.KEY_KIND_FACT : KeyKind.KEY_KIND_EVIDENCE)
        .setKey(reference < 0 ? getFactKey(~reference) : getEvidenceKey(reference))
        .build();
  }

  /** Returns the id of a fact key or an evidence key. */
  public int parseId(String key) {

    // The last families are usually the largest. A map would need a substring and its hash.
    for (int index = factFamilies.length - 1; index >= 0; index--) {
      Family family = factFamilies[index];
      if (family.containsKey(key)) {
        return family.parseId(key);
      }
    }
    return getFamily(key.substring(0, key.lastIndexOf('/'))).parseId(key);
  }

  /** Returns the digest of a record's value. Generation 0 is the value of the initial load. */
  public long computeEvidenceDigest(int evidence, long generation) {
    // The odd multiplier keeps consecutive generations distinct after truncation.
    long hash = Hashes.combine(seed, evidence) + generation * 0xD1B54A32D192ED03L;
    return Values.toDigest(hash, getEvidenceFamily(evidence).valueBytes());
  }

  /** Returns the number of evidence records, without the ids that model other changes. */
  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the evidence ids that model the versions of a family's function, by bucket. */
  public List<Integer> listFunctionVersionIds(Family family) {
    int firstId = recordCount + findFamilyIndex(factFamilies, family.firstId()) * IDS_PER_FUNCTION;
    return IntStream.range(firstId, firstId + bucketCount).boxed().toList();
  }

  private int getBucket(int fact) {
    if (bucketCount == 1) {
      return 0;
    }
    long hash =
        Hashing.farmHashFingerprint64().hashBytes(getFactKey(fact).getBytes(UTF_8)).asLong();
    return (int) (hash >>> (Long.SIZE - ROLLOUT_BUCKET_BITS));
  }

  /** Returns the id of a record that no fact reads, and that the initial load omits. */
  public int getProbeId() {
    return probeFamily.firstId();
  }

  /** Returns the evidence id that models a fact's definition. Its digest is the parameter. */
  public int getDefinitionId(int fact) {
    return probeFamily.getEndId() + 2 * fact;
  }

  /** Returns the evidence id that models a fact's invalidations. */
  public int getInvalidationId(int fact) {
    return getDefinitionId(fact) + 1;
  }

  @Override
  public int getFactCount() {
    return factFamilies[factFamilies.length - 1].getEndId();
  }

  @Override
  public int getEvidenceCount() {
    return getDefinitionId(hasDefinitionChanges ? getFactCount() : 0);
  }

  @Override
  public long computeDigest(int fact, Inputs inputs) {
    int functionIndex = findFamilyIndex(factFamilies, fact);
    inputs.readEvidence(recordCount + functionIndex * IDS_PER_FUNCTION + getBucket(fact));
    long parameter = 0;
    if (hasDefinitionChanges) {
      inputs.readEvidence(getInvalidationId(fact));
      parameter = inputs.readEvidence(getDefinitionId(fact));
    }
    return functions[functionIndex].computeDigest(
        fact,
        parameter,
        references -> {
          long[] digests = new long[references.length];
          for (int index = 0; index < digests.length; index++) {
            int reference = references[index];
            digests[index] =
                reference < 0 ? inputs.readFact(~reference) : inputs.readEvidence(reference);
          }
          return digests;
        });
  }

  @Override
  public long computeInitialDigest(int evidence) {
    return computeEvidenceDigest(evidence, 0);
  }

  @Override
  public boolean isRecord(int evidence) {
    return evidence < recordCount || evidence == getProbeId();
  }

  @Override
  public String getFactKey(int fact) {
    return getFunction(fact).getFamily().getKey(fact);
  }

  @Override
  public String getEvidenceKey(int evidence) {
    if (evidence >= getDefinitionId(0)) {
      int fact = (evidence - getDefinitionId(0)) / 2;
      return (evidence == getDefinitionId(fact) ? "definition " : "invalidation ")
          + getFactKey(fact);
    }
    return isRecord(evidence)
        ? getEvidenceFamily(evidence).getKey(evidence)
        : "function " + factFamilies[(evidence - recordCount) / IDS_PER_FUNCTION].name();
  }

  private void addFamily(
      List<Family> families, String name, boolean isFact, int count, int valueBytes, int tagCount) {
    int firstId = families.isEmpty() ? 0 : families.getLast().getEndId();
    families.add(new Family(name, isFact, firstId, count, valueBytes, tagCount));
    familiesByName.put(name, families.getLast());
  }

  private static int findFamilyIndex(Family[] families, int id) {
    int index = families.length - 1;
    while (families[index].firstId() > id) {
      index--;
    }
    return index;
  }
}
