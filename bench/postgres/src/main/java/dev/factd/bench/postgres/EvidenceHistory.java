package dev.factd.bench.postgres;

import dev.factd.bench.graph.Graph;
import dev.factd.bench.timing.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The acknowledged writes of each evidence record. Record writes on any thread; read after them.
 */
final class EvidenceHistory {
  /** One version of one record. */
  record Write(long version, long digest, long sendNanos, long acknowledgeNanos) {}

  private final Graph graph;

  /** Each list is in version order. */
  private final Map<Integer, List<Write>> writesByRecord = new HashMap<>();

  EvidenceHistory(Graph graph) {
    this.graph = graph;
  }

  synchronized void recordWrite(int evidence, Write write) {
    List<Write> writes = writesByRecord.computeIfAbsent(evidence, _ -> new ArrayList<>());
    writes.add(write);
    writes.sort(Comparator.comparingLong(Write::version));
  }

  long getLatestDigest(int evidence) {
    List<Write> writes = writesByRecord.get(evidence);
    return writes == null ? graph.computeEvidenceDigest(evidence, 0) : writes.getLast().digest();
  }

  /** Returns the digests that a linearizable read during {@code interval} may return. */
  List<Long> listPossibleDigests(int evidence, Interval interval) {
    List<Long> digests = new ArrayList<>(List.of(graph.computeEvidenceDigest(evidence, 0)));
    for (Write write : writesByRecord.getOrDefault(evidence, List.of())) {
      if (write.acknowledgeNanos() < interval.startNanos()) {
        digests.clear();
      }
      if (write.sendNanos() <= interval.endNanos()) {
        digests.add(write.digest());
      }
    }
    return digests;
  }
}
