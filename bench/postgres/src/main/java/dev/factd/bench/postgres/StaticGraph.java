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
            fact, references -> Arrays.stream(references).mapToLong(digestByReference).toArray());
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

  /** Returns the sequence of ids that {@code factd bench} draws for the same {@code purpose}. */
  IndexSampler createIdSampler(String familyName, Workload.Selector selector, String purpose) {
    Family family = model.getFamily(familyName);
    IndexSampler indexes =
        IndexSampler.create(
            selector,
            family.count(),
            model.deriveSeed("ranks " + familyName),
            model.deriveSeed(purpose));
    return drawNumber -> family.firstId() + indexes.sampleIndex(drawNumber);
  }
}
