package dev.factd.bench.graph;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Tells for many evidence records at once which facts depend on each. Immutable. */
public final class RecordDependents {
  private final Dependents dependents;
  private final Map<Integer, int[]> recordsByFact = new ConcurrentHashMap<>();

  /** {@code evidenceDigests} determines the inputs that have {@code switch_on}. */
  public RecordDependents(Graph graph, IntPredicate isSelected, IntToLongFunction evidenceDigests) {
    dependents = new Dependents(graph, isSelected, evidenceDigests);
    for (FactFunctionModel function : graph.getFunctions()) {
      IntStream.of(dependents.listFacts(function.getFamily()))
          .parallel()
          .forEach(fact -> addFact(fact, function.listInputs(fact, evidenceDigests), isSelected));
    }
  }

  public boolean contains(int fact) {
    return dependents.contains(fact);
  }

  /** Returns, for each fact that has any, the selected records in its closure. */
  public Map<Integer, int[]> getRecordsByFact() {
    return recordsByFact;
  }

  private void addFact(int fact, int[] references, IntPredicate isSelected) {
    IntOpenHashSet records = new IntOpenHashSet();
    for (int reference : references) {
      if (reference < 0 && contains(~reference)) {
        IntStream.of(Objects.requireNonNull(recordsByFact.get(~reference))).forEach(records::add);
      } else if (reference >= 0 && isSelected.test(reference)) {
        records.add(reference);
      }
    }
    recordsByFact.put(fact, records.toIntArray());
  }
}
