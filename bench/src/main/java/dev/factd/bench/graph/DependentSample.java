package dev.factd.bench.graph;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One dependent for each input of the first facts of every family. Immutable. */
public final class DependentSample {
  private static final int MAX_INPUT_COUNT_PER_FAMILY = 250_000;

  private final Int2IntOpenHashMap dependentsByReference = new Int2IntOpenHashMap();

  public DependentSample(Graph graph) {
    for (FactFunctionModel function : graph.getFunctions()) {
      Family family = function.getFamily();
      int inputCount = Math.max(1, function.listStaticInputs(family.firstId()).length);
      int endId =
          family.firstId() + Math.min(family.count(), MAX_INPUT_COUNT_PER_FAMILY / inputCount);
      for (int fact = family.firstId(); fact < endId; fact++) {
        for (int reference : function.listStaticInputs(fact)) {
          dependentsByReference.put(reference, fact);
        }
      }
    }
  }

  /** Returns facts of which the first reads {@code evidence}, and each other reads the previous. */
  public List<Integer> listChain(int evidence) {
    List<Integer> facts = new ArrayList<>();
    for (int reference = evidence;
        dependentsByReference.containsKey(reference);
        reference = ~facts.getLast()) {
      facts.add(dependentsByReference.get(reference));
    }
    return facts;
  }
}
