package dev.factd.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.report.ServiceGap.Request;
import dev.factd.bench.timing.Interval;
import dev.factd.checker.history.Event.AttemptOutcome;
import dev.factd.protocol.ShardMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes one entry of the report's {@code faults}. */
final class FaultAnalysis {
  private final Recording recording;
  private final Measurements.NodeFault fault;
  private final Interval window;
  private final ShardMap shards;

  FaultAnalysis(Recording recording, Measurements.NodeFault fault) {
    this.recording = recording;
    this.fault = fault;
    shards = ShardMap.of(recording.run.getTopology());
    window = new Interval(fault.interval().startNanos(), fault.rejoinNanos());
  }

  void putFigures(ObjectNode figures) {
    long offsetNanos = window.startNanos() - recording.run.getWindow().startNanos();
    figures.put("type", fault.type());
    fault.nodeIds().forEach(figures.putArray("nodes")::add);
    figures
        .put("at_s", Figures.divide((double) offsetNanos, 1e9))
        .put("duration_s", Figures.round(fault.interval().getSeconds()))
        .put("lookup_gap_ms", computeGapMillis(this::streamLookups))
        .put("write_gap_ms", computeGapMillis(this::streamWrites))
        .put("commit_gap_ms", computeGapMillis(this::streamCommits))
        .put(
            "rejoin_ms",
            fault.hasRejoined()
                ? Figures.toMillis((double) (fault.rejoinNanos() - fault.interval().endNanos()))
                : null);
    recording.putLookups(figures, window, _ -> true);
  }

  private Stream<Request> streamLookups() {
    return recording.lookups.stream()
        .filter(lookup -> !lookup.isWaiting())
        .map(
            lookup ->
                new Request(
                    () -> computeGroupKey(lookup.process(), lookup.fact()),
                    lookup.scheduledNanos(),
                    lookup.endNanos(),
                    lookup.isValid()));
  }

  private Stream<Request> streamWrites() {
    return recording.run.getMeasurements().writes.stream()
        .map(
            write ->
                new Request(() -> 0, write.scheduledNanos(), write.endNanos(), write.isApplied()));
  }

  private Stream<Request> streamCommits() {
    return recording.attempts.stream()
        .filter(each -> each.outcome() != AttemptOutcome.ABANDONED && !recording.wasPaused(each))
        .map(
            attempt ->
                new Request(
                    () -> computeGroupKey(attempt.process(), attempt.fact()),
                    attempt.returnNanos(),
                    attempt.endNanos(),
                    attempt.isAccepted()));
  }

  private long computeGroupKey(int process, int fact) {
    byte[] key = recording.run.getGraph().getFactKey(fact).getBytes(UTF_8);
    return (long) process << Integer.SIZE | shards.getShard(key);
  }

  private @Nullable Double computeGapMillis(Supplier<Stream<Request>> requests) {
    return Figures.toMillis((double) ServiceGap.findLongestNanos(requests, window));
  }
}
