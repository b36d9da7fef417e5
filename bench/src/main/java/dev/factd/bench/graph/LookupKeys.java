package dev.factd.bench.graph;

import dev.factd.bench.workload.Workload;
import java.util.Optional;
import java.util.function.LongToIntFunction;

/** The facts that a workload's lookups request. */
public final class LookupKeys {
  private LookupKeys() {}

  /** Returns the fact of each draw of a lookup entry, or nothing if the entry selects no fact. */
  public static Optional<LongToIntFunction> createSequence(
      Graph graph, Workload.Lookups lookups, int entryIndex) {
    Family family = graph.getFamily(lookups.from());
    if (lookups.dependentsOf() == null) {
      IndexSampler sampler =
          graph.createLookupSampler(family, lookups.selector(), family.count(), entryIndex);
      return Optional.of(draw -> family.firstId() + sampler.sampleIndex(draw));
    }
    int evidence = graph.parseId(lookups.dependentsOf());
    int[] facts =
        new Dependents(graph, id -> id == evidence, id -> graph.computeEvidenceDigest(id, 0))
            .listFacts(family);
    if (facts.length == 0) {
      return Optional.empty();
    }
    IndexSampler sampler =
        graph.createLookupSampler(family, lookups.selector(), facts.length, entryIndex);
    return Optional.of(draw -> facts[sampler.sampleIndex(draw)]);
  }
}
