package dev.factd.core.fact;

import dev.factd.consensus.RecoveryEpoch;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The ranges of versions that recovery epochs have skipped in an outbox. A cursor precedes one in a
 * shard that a recovered parent has split off, or in data of format 3. Runs on the shard loop.
 */
final class VersionGaps {
  // The version before each gap, by the last version of the gap.
  private final NavigableMap<Long, Long> startsByEnd = new TreeMap<>();

  /** Call for each batch of notices. No real batch has as many versions as an epoch skips. */
  void addBatch(long previousVersion, long lastVersion) {
    if (RecoveryEpoch.isBetween(previousVersion, lastVersion)) {
      startsByEnd.put(lastVersion, previousVersion);
    }
  }

  void trimThrough(long version) {
    startsByEnd.headMap(version, true).clear();
  }

  long countSkippedAfter(long version) {
    return startsByEnd.tailMap(version, false).entrySet().stream()
        .mapToLong(gap -> gap.getKey() - Math.max(version, gap.getValue()))
        .sum();
  }
}
