package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Write;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.History;
import dev.factd.checker.history.Partitioning;
import dev.factd.checker.history.Times;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the validators of every fact and evidence record need to know of a run. Thread-safe. */
final class Run {
  private record Observation(long version, long digest) {}

  final Oracle oracle;
  final EventIndex index;
  final Faults faults;
  final List<Event.Subscription> subscriptions;

  /** By fact: evaluations that took many reads. All threads share them. */
  final Map<Integer, Evaluations> costlyEvaluations = new ConcurrentHashMap<>();

  private final LowerBounds acknowledgedRevisions;
  // What workers read of the records whose writes alone do not determine their timelines.
  private final Map<Integer, Set<Observation>> observations = new ConcurrentHashMap<>();
  private final Loads loads;
  // Null for a record whose only write is its load.
  private final @Nullable EvidenceTimeline[] timelines;
  private final Partition partition;
  // By range. Those of other partitions are fetched at their first use.
  private final AtomicReferenceArray<@Nullable AnnouncedCommits> announcedCommits;
  private final long firstSendNanos;

  Run(History history, Oracle oracle, Partition partition) {
    this.oracle = oracle;
    this.partition = partition;
    index = new EventIndex(history, oracle, partition);
    List<Event> runEvents = index.readRunEvents();
    faults = new Faults(EventIndex.selectEvents(runEvents, Event.Fault.class));
    subscriptions = EventIndex.selectEvents(runEvents, Event.Subscription.class);
    loads = new Loads(EventIndex.selectEvents(runEvents, Event.Load.class), oracle);
    int[] irregularRecords =
        IntStream.range(0, oracle.getEvidenceCount())
            .parallel()
            .filter(evidence -> !isOnlyLoaded(evidence))
            .toArray();
    List<Write> acknowledgedWrites =
        Stream.concat(
                Arrays.stream(irregularRecords).mapToObj(this::readWrites),
                Stream.of(loads.listFirstWrites()))
            .parallel()
            .flatMap(List::stream)
            .filter(write -> write.outcome() == WriteOutcome.APPLIED)
            .toList();
    acknowledgedRevisions = new LowerBounds(acknowledgedWrites, Write::endNanos, Write::revision);
    if (!observations.isEmpty()) {
      history.visitEvents((event, _) -> collectObservations(event));
    }
    timelines = new EvidenceTimeline[oracle.getEvidenceCount()];
    Arrays.stream(irregularRecords)
        .parallel()
        .forEach(
            evidence ->
                timelines[evidence] = createBuilder(evidence).build(oracle.isRecord(evidence)));
    firstSendNanos =
        LongStream.concat(
                Arrays.stream(irregularRecords)
                    .mapToLong(evidence -> getTimeline(evidence).getFirstSendNanos()),
                loads.listFirstWrites().stream().mapToLong(Write::sendNanos))
            .reduce(Times.NEVER, Times::getEarliest);
    announcedCommits = new AtomicReferenceArray<>(partition.partitioning().getRangeCount());
    partition.streamRanges().parallel().forEach(this::readAnnouncedCommits);
  }

  /** Returns the newest revision that is known to have been acknowledged before {@code time}. */
  long getAcknowledgedRevision(long time, long knownRevision) {
    return Math.max(acknowledgedRevisions.getBound(time), knownRevision);
  }

  EvidenceTimeline getTimeline(int evidence) {
    EvidenceTimeline timeline = timelines[evidence];
    return timeline != null
        ? timeline
        : EvidenceTimeline.fromOnlyWrite(Objects.requireNonNull(loads.findWrite(evidence)));
  }

  /** Returns when the first write of the run was sent. */
  long getFirstSendNanos() {
    return firstSendNanos;
  }

  /** Returns the revision in the notice of a commit, or -1 if no notice arrived. */
  long findCommitRevision(int fact, long version) {
    return getAnnouncedCommits(partition.partitioning().getRange(fact)).findRevision(fact, version);
  }

  AnnouncedCommits getAnnouncedCommits(int range) {
    AnnouncedCommits commits = announcedCommits.get(range);
    if (commits == null) {
      // Two threads may fetch the same range, with equal results.
      commits = partition.fetcher().apply(range);
      announcedCommits.set(range, commits);
    }
    return commits;
  }

  /** Includes the write that loaded the record. */
  List<Event> readEvidenceEvents(int evidence) {
    List<Event> events = index.readEvidenceEvents(evidence);
    Write load = loads.findWrite(evidence);
    if (load != null) {
      events.add(load);
    }
    return events;
  }

  TimelineBuilder createBuilder(int evidence) {
    TimelineBuilder builder =
        new TimelineBuilder(readEvidenceEvents(evidence), acknowledgedRevisions);
    observations.getOrDefault(evidence, Set.of()).stream()
        .sorted(Comparator.comparingLong(Observation::version))
        .forEach(observation -> builder.addObservation(observation.version, observation.digest));
    return builder;
  }

  private boolean isOnlyLoaded(int evidence) {
    return loads.findWrite(evidence) != null
        && EventIndex.selectEvents(index.readEvidenceEvents(evidence), Write.class).isEmpty();
  }

  /** Also registers the record in {@link #observations} if its writes are ambiguous. */
  private List<Write> readWrites(int evidence) {
    List<Write> writes = EventIndex.selectEvents(readEvidenceEvents(evidence), Write.class);
    for (Write write : writes) {
      if (write.outcome() == WriteOutcome.UNKNOWN || write.client() != writes.getFirst().client()) {
        observations.put(evidence, ConcurrentHashMap.newKeySet());
        break;
      }
    }
    return writes;
  }

  private void collectObservations(Event event) {
    if (event instanceof Event.Attempt attempt) {
      for (Event.Input input : attempt.inputs()) {
        Set<Observation> seen = input.isFact() ? null : observations.get(input.id());
        if (seen != null) {
          Observation observation = new Observation(input.version(), input.digest());
          if (!seen.contains(observation)) {
            seen.add(observation);
          }
        }
      }
    }
  }

  private void readAnnouncedCommits(int range) {
    Partitioning partitioning = partition.partitioning();
    announcedCommits.set(
        range,
        AnnouncedCommits.readRange(
            index, partitioning.getFirstFact(range), partitioning.getEndFact(range)));
  }
}
