package dev.factd.bench.report;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.RecordDependents;
import dev.factd.bench.report.Measurements.Write;
import dev.factd.bench.sample.NoticeSample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Computes the report's {@code writes}. */
final class WriteAnalysis {
  private static final int MAX_SAMPLE_SIZE = 50_000;

  /**
   * Each write to a {@code switch_on} record makes a version, which costs a pass over the graph.
   */
  private static final int MAX_GRAPH_VERSION_COUNT = 32;

  private final Recording recording;
  private final MeasuredRun run;
  private final Graph graph;
  private final Set<Write> eventWrites = new HashSet<>();
  private final Map<Family, List<Write>> writesByFamily;

  /** The time from a sampled write to its last notice. Lacks the writes without a dependent. */
  private final Map<Write, Long> noticeNanos = new HashMap<>();

  WriteAnalysis(Recording recording) {
    this.recording = recording;
    run = recording.run;
    graph = run.getGraph();
    run.getMeasurements().writesByEvent.values().forEach(eventWrites::addAll);
    writesByFamily =
        run.getMeasurements().writes.stream()
            .filter(this::changesRecord)
            .collect(groupingBy(write -> graph.getEvidenceFamily(write.records().getFirst())));
  }

  ObjectNode computeFigures() {
    List<Write> sample = drawSample(run.getMeasurements().writes);
    Set<Write> sampledWrites = new HashSet<>(sample);
    Map<Family, List<Write>> samplesByFamily = new HashMap<>();
    writesByFamily.forEach((family, writes) -> samplesByFamily.put(family, drawSample(writes)));
    samplesByFamily.values().forEach(sampledWrites::addAll);
    measureNotices(sampledWrites);

    ObjectNode figures = describeWrites(run.getMeasurements().writes, sample);
    ObjectNode families = figures.putObject("by_family");
    for (Family family : graph.getEvidenceFamilies()) {
      List<Write> writes = writesByFamily.get(family);
      if (writes != null) {
        families.set(
            family.name(), describeWrites(writes, samplesByFamily.getOrDefault(family, List.of())));
      }
    }
    return figures;
  }

  private boolean changesRecord(Write write) {
    return !write.records().isEmpty() && write.records().getFirst() < graph.getRecordCount();
  }

  /** Draws uniformly from those of {@code writes} that belong to the workload's {@code writes}. */
  private List<Write> drawSample(Collection<Write> writes) {
    List<Write> candidates = new ArrayList<>(writes);
    candidates.removeIf(
        write ->
            write.records().size() != 1 || !changesRecord(write) || eventWrites.contains(write));
    Collections.shuffle(candidates, new SplittableRandom(graph.deriveSeed("write sample")));
    return List.copyOf(candidates.subList(0, Math.min(candidates.size(), MAX_SAMPLE_SIZE)));
  }

  private void measureNotices(Set<Write> writes) {
    TreeSet<Long> switchRevisions = new TreeSet<>(Set.of(0L));
    writesByFamily.forEach(
        (family, familyWrites) -> {
          if (graph.getFunctions().stream().anyMatch(function -> function.switchesOn(family))) {
            familyWrites.forEach(write -> switchRevisions.add(write.revision()));
          }
        });
    Map<Long, List<Write>> writesByGraphVersion =
        writes.stream()
            .filter(Write::isApplied)
            .collect(groupingBy(write -> switchRevisions.headSet(write.revision()).last()));
    if (run.getWorkload().subscriberCount() > 0
        && writesByGraphVersion.size() <= MAX_GRAPH_VERSION_COUNT) {
      writesByGraphVersion.values().forEach(this::measureNoticesOnOneGraph);
      writes.stream()
          .filter(write -> !write.isApplied())
          .forEach(write -> noticeNanos.put(write, Clients.REQUEST_TIMEOUT.toNanos()));
    }
  }

  private void measureNoticesOnOneGraph(List<Write> writes) {
    Map<Integer, List<Write>> writesByRecord =
        writes.stream().collect(groupingBy(write -> write.records().getFirst()));
    RecordDependents dependents =
        new RecordDependents(
            graph,
            writesByRecord::containsKey,
            recording.getDigestsBefore(writes.getFirst().revision()));
    List<Map<Integer, WriteCompletions>> completionsBySubscriber =
        IntStream.range(0, run.getWorkload().subscriberCount())
            .mapToObj(subscriber -> collectCompletions(subscriber, dependents, writesByRecord))
            .toList();
    for (Write write : writes) {
      long[] completionNanos =
          completionsBySubscriber.stream()
              .map(completions -> completions.get(write.records().getFirst()))
              .filter(Objects::nonNull)
              .mapToLong(completions -> completions.getCompletionNanos(write.revision()))
              .toArray();
      if (completionNanos.length > 0) {
        long timeoutNanos = run.getWindow().endNanos() + Clients.REQUEST_TIMEOUT.toNanos();
        long endNanos = recording.selectRecoveryNanos(completionNanos, write).orElse(timeoutNanos);
        noticeNanos.put(write, endNanos - write.sendNanos());
      }
    }
  }

  /** Returns an entry for each record that has a dependent. */
  private Map<Integer, WriteCompletions> collectCompletions(
      int subscriber, RecordDependents dependents, Map<Integer, List<Write>> writesByRecord) {
    Map<Integer, List<NoticeSample>> noticesByFact =
        recording.notices.stream()
            .filter(
                notice -> notice.subscriber() == subscriber && dependents.contains(notice.fact()))
            .sorted(Comparator.comparingLong(NoticeSample::receiveNanos))
            .collect(groupingBy(NoticeSample::fact));
    Map<Integer, WriteCompletions> completionsByRecord = new ConcurrentHashMap<>();
    dependents.getRecordsByFact().entrySet().parallelStream()
        .forEach(
            entry -> {
              for (int record : entry.getValue()) {
                completionsByRecord
                    .computeIfAbsent(
                        record,
                        _ -> createCompletions(writesByRecord.getOrDefault(record, List.of())))
                    .addDependent(noticesByFact.getOrDefault(entry.getKey(), List.of()));
              }
            });
    return completionsByRecord;
  }

  private static WriteCompletions createCompletions(List<Write> writes) {
    return new WriteCompletions(
        writes.stream().mapToLong(Write::revision).sorted().distinct().toArray());
  }

  private ObjectNode describeWrites(Collection<Write> writes, List<Write> sample) {
    Latencies notices = new Latencies();
    Latencies noticesOutsideFaults = new Latencies();
    for (Write write : sample) {
      Long nanos = noticeNanos.get(write);
      if (nanos != null) {
        notices.addLatency(nanos);
        if (!overlapsNodeFault(write.sendNanos(), write.sendNanos() + nanos)) {
          noticesOutsideFaults.addLatency(nanos);
        }
      }
    }
    return Latencies.fromWrites(writes)
        .toJson(run.getWindow().getSeconds())
        .put("notice_sample_count", notices.getCount())
        .put("notice_p50_ms", notices.getPercentileMillis(50))
        .put("notice_p99_ms", notices.getPercentileMillis(99))
        .put("notice_p99_outside_faults_ms", noticesOutsideFaults.getPercentileMillis(99));
  }

  private boolean overlapsNodeFault(long startNanos, long endNanos) {
    return run.getMeasurements().nodeFaults.stream()
        .anyMatch(
            fault -> fault.interval().startNanos() < endNanos && startNanos < fault.rejoinNanos());
  }
}
