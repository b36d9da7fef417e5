package dev.factd.bench.postgres;

import com.google.protobuf.UnsafeByteOperations;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.workload.Workload;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A workload's {@link Graph}, with the inputs of every fact precomputed. Immutable. */
final class StaticGraph {
  final Workload workload;
  final Graph model;
  private final int[][] inputs;

  StaticGraph(Workload workload) {
    this.workload = workload;
    model = new Graph(workload);
    inputs = new int[model.getFactCount()][];
    Arrays.parallelSetAll(inputs, fact -> model.getFunction(fact).listStaticInputs(fact));
  }

  /** Returns input references, as defined by {@link FactFunctionModel}. Do not modify them. */
  int[] getInputs(int fact) {
    return inputs[fact];
  }

  long computeDigest(int fact, IntToLongFunction digestByReference) {
    return model
        .getFunction(fact)
        .computeDigest(
            fact,
            /* parameter= */ 0,
            references -> Arrays.stream(references).mapToLong(digestByReference).toArray());
  }

  /** Returns the correct digest of every fact. */
  long[] computeAllDigests(IntToLongFunction evidenceDigests) {
    long[] digests = new long[inputs.length];
    IntToLongFunction digestByReference =
        reference -> reference < 0 ? digests[~reference] : evidenceDigests.applyAsLong(reference);
    for (FactFunctionModel function : model.getFunctions()) {
      IntStream.range(function.getFamily().firstId(), function.getFamily().getEndId())
          .parallel()
          .forEach(fact -> digests[fact] = computeDigest(fact, digestByReference));
    }
    return digests;
  }

  byte[] encodeValue(int reference, long digest) {
    return model.getInputFamily(reference).encodeValue(digest).toByteArray();
  }

  long decodeDigest(int reference, byte[] value) {
    return model.getInputFamily(reference).decodeDigest(UnsafeByteOperations.unsafeWrap(value));
  }

  /** Returns the ids that {@code factd bench} draws for this entry of the workload's lookups. */
  IndexSampler createLookupSampler(int entryIndex) {
    Workload.Lookups lookups = workload.lookups().get(entryIndex);
    Family family = model.getFamily(lookups.from());
    return toIds(
        family, model.createLookupSampler(family, lookups.selector(), family.count(), entryIndex));
  }

  IndexSampler createWriteSampler(int entryIndex) {
    Workload.Writes writes = workload.writes().get(entryIndex);
    Family family = model.getFamily(writes.to());
    return toIds(family, model.createWriteSampler(family, writes.selector(), entryIndex));
  }

  IndexSampler createPeakSampler(int clientIndex) {
    Family family = model.getFamily(workload.facts().getLast().name());
    return toIds(family, model.createPeakSampler(family, clientIndex));
  }

  private static IndexSampler toIds(Family family, IndexSampler indexes) {
    return drawNumber -> family.firstId() + indexes.sampleIndex(drawNumber);
  }
}
