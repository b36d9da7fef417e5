package dev.factd.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.graph.Dependents;
import dev.factd.bench.timing.Interval;
import java.util.List;
import java.util.OptionalLong;

/** Computes one entry of the report's {@code storms}. */
final class StormAnalysis {
  private StormAnalysis() {}

  static void putFigures(ObjectNode storm, Recording recording, Measurements.Write write) {
    Dependents dependents =
        recording.findDependents(
            write.records(), write.isApplied() ? write.revision() : Long.MAX_VALUE);
    OptionalLong recoveredNanos = recording.findRecoveryNanos(dependents, write);
    long runEndNanos = recording.run.getWindow().endNanos();
    Interval window = new Interval(write.sendNanos(), recoveredNanos.orElse(runEndNanos));
    double recoveryNanos = recoveredNanos.isPresent() ? (double) window.getNanos() : Double.NaN;
    double slotCount = recording.run.getWorkload().workers().computeTotalSlots();
    double chainNanos = (double) dependents.computeLongestChainNanos();
    double floorNanos = Math.max((double) dependents.sumSleepNanos() / slotCount, chainNanos);
    double measuredSleepNanos =
        recording.attempts.stream()
            .filter(attempt -> window.contains(attempt.returnNanos()))
            .mapToDouble(attempt -> (double) recording.getSleepNanos(attempt))
            .sum();
    storm
        .put("stale_count", dependents.getCount())
        .put("ack_ms", Latencies.fromWrites(List.of(write)).getPercentileMillis(100))
        .put("recovery_ms", Figures.toMillis(recoveryNanos))
        .put("floor_ms", Figures.toMillis(floorNanos))
        .put("recovery_ratio", Figures.divide(recoveryNanos, floorNanos))
        .put(
            "measured_floor_ms",
            Figures.toMillis(Math.max(measuredSleepNanos / slotCount, chainNanos)));
    recording.putLookups(storm, window, _ -> true);
    ObjectNode dependentFigures = storm.objectNode();
    recording.putLookups(dependentFigures, window, dependents::contains);
    storm.set("dependent_lookups", dependentFigures.get("lookups"));
  }
}
