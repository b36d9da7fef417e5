package dev.factd.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.run.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.checker.history.Event.AttemptOutcome;
import dev.factd.protocol.Slots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Computes one entry of the report's {@code faults}. */
final class FaultAnalysis {
  private record ClientAndShard(int process, int shard) {}

  private final Recording recording;
  private final Measurements.NodeFault fault;
  private final Interval window;

  FaultAnalysis(Recording recording, Measurements.NodeFault fault) {
    this.recording = recording;
    this.fault = fault;
    window = new Interval(fault.interval().startNanos(), fault.rejoinNanos());
  }

  void putFigures(ObjectNode figures) {
    long offsetNanos = window.startNanos() - recording.run.getWindow().startNanos();
    figures.put("type", fault.type());
    fault.nodeIds().forEach(figures.putArray("nodes")::add);
    figures
        .put("at_s", Figures.divide((double) offsetNanos, 1e9))
        .put("duration_s", Figures.round(fault.interval().getSeconds()))
        .put("lookup_gap_ms", computeLookupGapMillis())
        .put("write_gap_ms", computeWriteGapMillis())
        .put("commit_gap_ms", computeCommitGapMillis())
        .put(
            "rejoin_ms",
            fault.hasRejoined()
                ? Figures.toMillis((double) (fault.rejoinNanos() - fault.interval().endNanos()))
                : null);
    recording.putLookups(figures, window, _ -> true);
  }

  private @Nullable Double computeLookupGapMillis() {
    Map<ClientAndShard, ServiceGap> gaps = new ConcurrentHashMap<>();
    recording.lookups.stream()
        .filter(
            each -> !each.isWaiting() && window.overlaps(each.scheduledNanos(), each.endNanos()))
        .forEach(
            lookup ->
                findGap(gaps, lookup.process(), lookup.fact())
                    .addRequest(lookup.scheduledNanos(), lookup.endNanos(), lookup.isValid()));
    return computeMaxMillis(gaps);
  }

  private @Nullable Double computeWriteGapMillis() {
    ServiceGap gap = new ServiceGap();
    recording.run.getMeasurements().writes.stream()
        .filter(write -> window.overlaps(write.scheduledNanos(), write.endNanos()))
        .forEach(each -> gap.addRequest(each.scheduledNanos(), each.endNanos(), each.isApplied()));
    return Figures.toMillis((double) gap.computeLongestNanos());
  }

  private @Nullable Double computeCommitGapMillis() {
    Map<ClientAndShard, ServiceGap> gaps = new ConcurrentHashMap<>();
    recording.attempts.stream()
        .filter(attempt -> window.overlaps(attempt.returnNanos(), attempt.endNanos()))
        .filter(each -> each.outcome() != AttemptOutcome.ABANDONED && !recording.wasPaused(each))
        .forEach(
            attempt ->
                findGap(gaps, attempt.process(), attempt.fact())
                    .addRequest(attempt.returnNanos(), attempt.endNanos(), attempt.isAccepted()));
    return computeMaxMillis(gaps);
  }

  private ServiceGap findGap(Map<ClientAndShard, ServiceGap> gaps, int process, int fact) {
    byte[] key = recording.run.getGraph().getFactKey(fact).getBytes(UTF_8);
    int shard = Slots.getShard(key, recording.run.getTopology().getShardsCount());
    return gaps.computeIfAbsent(new ClientAndShard(process, shard), _ -> new ServiceGap());
  }

  private static @Nullable Double computeMaxMillis(Map<ClientAndShard, ServiceGap> gaps) {
    return Figures.toMillis(
        (double)
            gaps.values().parallelStream()
                .mapToLong(ServiceGap::computeLongestNanos)
                .max()
                .orElse(0));
  }
}
