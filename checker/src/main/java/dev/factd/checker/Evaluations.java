package dev.factd.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The known evaluations of one fact. Thread-safe. */
final class Evaluations {
  private final NavigableMap<Long, Evaluation> byFromRevision = new ConcurrentSkipListMap<>();

  @Nullable Evaluation findAt(long revision) {
    Map.Entry<Long, Evaluation> entry = byFromRevision.floorEntry(revision);
    return entry != null && revision < entry.getValue().untilRevision() ? entry.getValue() : null;
  }

  void add(Evaluation evaluation) {
    byFromRevision.put(evaluation.fromRevision(), evaluation);
  }
}
