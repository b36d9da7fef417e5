package dev.factd.simulation.bench;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.protocol.Change;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Sends the evidence writes of the load, the background traffic, the storms and the churns. */
final class ModelledWriter {
  private final VirtualRun run;
  private final Graph graph;
  private final long[] appliedGenerations;
  private final int[] unacknowledgedCounts;
  private int pendingWriteCount;
  private long lastGeneration;
  private long lastSequence;
  private long knownRevision;

  ModelledWriter(VirtualRun run) {
    this.run = run;
    graph = run.getGraph();
    appliedGenerations = new long[graph.getRecordCount()];
    unacknowledgedCounts = new int[graph.getRecordCount()];
    knownRevision = run.getTopology().getRevision();
  }

  boolean isIdle() {
    return pendingWriteCount == 0;
  }

  /** Returns the digest of the last applied write to a record. */
  long computeCurrentDigest(int evidence) {
    return graph.computeEvidenceDigest(evidence, appliedGenerations[evidence]);
  }

  void loadRecords(List<Integer> records) {
    sendWrite(
        records,
        0,
        write ->
            Preconditions.checkState(write.isApplied(), "a write of the initial load was refused"));
  }

  void startBackgroundWrites(Workload.Writes writes, int entryIndex) {
    Family family = graph.getFamily(writes.to());
    IndexSampler sampler = graph.createWriteSampler(family, writes.selector(), entryIndex);
    run.repeatAtRate(
        0,
        run.getWorkload().durationSeconds(),
        writes.ratePerSecond(),
        draw ->
            sendWrite(
                List.of(family.firstId() + sampler.sampleIndex(draw)),
                ++lastGeneration,
                run.getMeasurements().writes::add));
  }

  void scheduleStorm(Event.Storm storm, int eventIndex) {
    run.scheduler.schedule(
        Sleeps.toNanos(storm.atSeconds()),
        () -> sendEventWrite(listRecords(storm.evidence(), storm.indexes()), eventIndex));
  }

  void scheduleChurn(Event.Churn churn, int eventIndex) {
    List<Integer> records = listRecords(churn.evidence(), churn.indexes());
    run.repeatAtRate(
        churn.atSeconds(),
        churn.durationSeconds(),
        churn.ratePerSecond(),
        _ -> records.forEach(evidence -> sendEventWrite(List.of(evidence), eventIndex)));
  }

  private List<Integer> listRecords(String familyName, List<Integer> indexes) {
    return indexes.stream().map(index -> graph.getFamily(familyName).firstId() + index).toList();
  }

  /** Keeps the event's writes in the order of sending, whatever the order of their responses. */
  private void sendEventWrite(List<Integer> records, int eventIndex) {
    Measurements measurements = run.getMeasurements();
    sendWrite(
        records,
        ++lastGeneration,
        write -> {
          measurements.writes.add(write);
          List<Measurements.Write> writes =
              measurements.writesByEvent.computeIfAbsent(eventIndex, _ -> new ArrayList<>());
          writes.add(
              ~Collections.binarySearch(
                  writes, write, Comparator.comparingLong(Measurements.Write::generation)),
              write);
        });
  }

  private void sendWrite(
      List<Integer> records, long generation, Consumer<Measurements.Write> onEnd) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    boolean overlapsEarlierWrite = false;
    for (int evidence : records) {
      Family family = graph.getEvidenceFamily(evidence);
      ByteString value = family.encodeValue(graph.computeEvidenceDigest(evidence, generation));
      request.addChanges(
          Change.newBuilder()
              .setPut(Put.newBuilder().setKey(family.getKey(evidence)).setValue(value)));
      overlapsEarlierWrite |= unacknowledgedCounts[evidence]++ > 0;
    }
    request.setId(
        WriteId.newBuilder()
            .setClientId(1)
            .setSequence(++lastSequence)
            .setBaseRevision(knownRevision)
            .setOverlapsEarlierWrite(overlapsEarlierWrite));
    long sendNanos = run.scheduler.getTimeNanos();
    pendingWriteCount++;
    LongConsumer finishWrite =
        revision -> {
          pendingWriteCount--;
          knownRevision = Math.max(knownRevision, revision);
          for (int evidence : records) {
            unacknowledgedCounts[evidence]--;
            appliedGenerations[evidence] =
                Math.max(appliedGenerations[evidence], revision > 0 ? generation : 0);
          }
          onEnd.accept(
              new Measurements.Write(
                  records,
                  generation,
                  sendNanos,
                  sendNanos,
                  run.scheduler.getTimeNanos(),
                  revision));
        };
    run.cluster.sendCall(
        run.getTopology().getRootLeader(),
        api -> api.write(request.build()),
        response ->
            finishWrite.accept(
                response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
                    ? response.getRevision()
                    : 0),
        _ -> finishWrite.accept(0));
  }
}
