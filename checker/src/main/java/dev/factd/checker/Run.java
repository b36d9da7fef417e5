package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Write;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.History;
import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** What the validators of every fact and evidence record need to know of a run. Thread-safe. */
final class Run {
  private record Observation(long version, long digest) {}

  final Oracle oracle;
  final EventIndex index;
  final Faults faults;
  final List<Event.Subscription> subscriptions;

  private final LowerBounds acknowledgedRevisions;
  // What workers read of the records whose writes alone do not determine their timelines.
  private final Map<Integer, Set<Observation>> observations = new ConcurrentHashMap<>();
  private final EvidenceTimeline[] timelines;
  // For each fact, its announced versions in ascending order, then the revision of each.
  private final long[][] announcedCommits;
  private final long firstSendNanos;

  Run(History history, Oracle oracle) {
    this.oracle = oracle;
    index = new EventIndex(history, oracle);
    List<Event> runEvents = index.readRunEvents();
    faults = new Faults(EventIndex.selectEvents(runEvents, Event.Fault.class));
    subscriptions = EventIndex.selectEvents(runEvents, Event.Subscription.class);
    List<Write> acknowledgedWrites =
        IntStream.range(0, oracle.getEvidenceCount())
            .parallel()
            .mapToObj(this::readWrites)
            .flatMap(List::stream)
            .filter(write -> write.outcome() == WriteOutcome.APPLIED)
            .toList();
    acknowledgedRevisions = new LowerBounds(acknowledgedWrites, Write::endNanos, Write::revision);
    if (!observations.isEmpty()) {
      history.visitEvents((event, _) -> collectObservations(event));
    }
    timelines = new EvidenceTimeline[oracle.getEvidenceCount()];
    Arrays.parallelSetAll(timelines, evidence -> createBuilder(evidence).build());
    firstSendNanos =
        Arrays.stream(timelines)
            .mapToLong(EvidenceTimeline::getFirstSendNanos)
            .reduce(Times.NEVER, Times::getEarliest);
    announcedCommits = new long[oracle.getFactCount()][];
    Arrays.parallelSetAll(announcedCommits, this::readAnnouncedCommits);
  }

  /** Returns the newest revision that is known to have been acknowledged before {@code time}. */
  long getAcknowledgedRevision(long time, long knownRevision) {
    return Math.max(acknowledgedRevisions.getBound(time), knownRevision);
  }

  EvidenceTimeline getTimeline(int evidence) {
    return timelines[evidence];
  }

  /** Returns when the first write of the run was sent. */
  long getFirstSendNanos() {
    return firstSendNanos;
  }

  /** Returns the revision in the notice of a commit, or -1 if no notice arrived. */
  long findCommitRevision(int fact, long version) {
    long[] commits = announcedCommits[fact];
    int position = Arrays.binarySearch(commits, 0, commits.length / 2, version);
    return position < 0 ? -1 : commits[commits.length / 2 + position];
  }

  TimelineBuilder createBuilder(int evidence) {
    TimelineBuilder builder =
        new TimelineBuilder(index.readEvidenceEvents(evidence), acknowledgedRevisions);
    observations.getOrDefault(evidence, Set.of()).stream()
        .sorted(Comparator.comparingLong(Observation::version))
        .forEach(observation -> builder.addObservation(observation.version, observation.digest));
    return builder;
  }

  /** Also registers the record in {@link #observations} if its writes are ambiguous. */
  private List<Write> readWrites(int evidence) {
    List<Write> writes = EventIndex.selectEvents(index.readEvidenceEvents(evidence), Write.class);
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

  private long[] readAnnouncedCommits(int fact) {
    List<Event.Notice> notices = index.readNotices(fact);
    notices.sort(Comparator.comparingLong(Event.Notice::version));
    List<Event.Notice> distinct = new ArrayList<>();
    for (Event.Notice notice : notices) {
      if (distinct.isEmpty() || distinct.getLast().version() != notice.version()) {
        distinct.add(notice);
      }
    }
    long[] commits = new long[2 * distinct.size()];
    for (int i = 0; i < distinct.size(); i++) {
      commits[i] = distinct.get(i).version();
      commits[distinct.size() + i] = distinct.get(i).revision();
    }
    return commits;
  }
}
