package dev.factd.bench.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The facts that transitively depend on some evidence records. Immutable. */
public final class Dependents {
  private final Graph graph;
  private final IntToLongFunction evidenceDigests;
  private final BitSet members = new BitSet();
  private final int[] facts;

  /** {@code evidenceDigests} determines the inputs that have {@code switch_on}. */
  public Dependents(Graph graph, IntPredicate isChanged, IntToLongFunction evidenceDigests) {
    this.graph = graph;
    this.evidenceDigests = evidenceDigests;
    for (FactFunctionModel function : graph.getFunctions()) {
      Family family = function.getFamily();
      int[] found =
          IntStream.range(family.firstId(), family.getEndId())
              .parallel()
              .filter(fact -> isAffected(function.listInputs(fact, evidenceDigests), isChanged))
              .toArray();
      Arrays.stream(found).forEach(members::set);
    }
    facts = members.stream().toArray();
  }

  public int getCount() {
    return facts.length;
  }

  public boolean contains(int fact) {
    return members.get(fact);
  }

  /** Returns the rank of a member among the members' ids. */
  public int findIndex(int fact) {
    return Arrays.binarySearch(facts, fact);
  }

  /** Returns the ids of the members in one family, in ascending order. */
  public int[] listFacts(Family family) {
    return Arrays.stream(facts)
        .filter(fact -> fact >= family.firstId() && fact < family.getEndId())
        .toArray();
  }

  public long sumSleepNanos() {
    return Arrays.stream(facts)
        .parallel()
        .mapToLong(fact -> graph.getFunction(fact).computeSleepNanos(fact))
        .sum();
  }

  /** Returns the largest sum of nominal sleeps along a dependency chain of members. */
  public long computeLongestChainNanos() {
    long[] chainNanos = new long[facts.length];
    for (FactFunctionModel function : graph.getFunctions()) {
      Arrays.stream(listFacts(function.getFamily()))
          .parallel()
          .forEach(
              fact -> {
                long inputNanos = 0;
                for (int reference : function.listInputs(fact, evidenceDigests)) {
                  if (reference < 0 && contains(~reference)) {
                    inputNanos = Math.max(inputNanos, chainNanos[findIndex(~reference)]);
                  }
                }
                chainNanos[findIndex(fact)] = inputNanos + function.computeSleepNanos(fact);
              });
    }
    return Arrays.stream(chainNanos).max().orElse(0);
  }

  private boolean isAffected(int[] references, IntPredicate isChanged) {
    for (int reference : references) {
      if (reference < 0 ? members.get(~reference) : isChanged.test(reference)) {
        return true;
      }
    }
    return false;
  }
}
