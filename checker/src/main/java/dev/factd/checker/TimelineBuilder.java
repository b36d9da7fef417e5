package dev.factd.checker;

import dev.factd.checker.EvidenceTimeline.Alternative;
import dev.factd.checker.EvidenceTimeline.Version;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Write;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Derives one evidence record's timeline from its writes. Values that clients and workers observed
 * decide which of several coalesced writes won, and at which revision a write with an unknown
 * outcome was applied. Owned by one thread.
 */
final class TimelineBuilder {
  private final LowerBounds acknowledgedRevisions;
  // In descending sequence order.
  private final List<Write> writes;
  // For each revision, the writes that may have set the value; the first is assumed.
  private final TreeMap<Long, List<Write>> candidatesByRevision = new TreeMap<>();
  private final Map<Write, Long> inferredRevisions = new HashMap<>();
  private final Set<Write> observedWrites = new HashSet<>();
  private long finalVersion = EvidenceTimeline.NO_REVISION;

  TimelineBuilder(List<Event> events, LowerBounds acknowledgedRevisions) {
    this.acknowledgedRevisions = acknowledgedRevisions;
    writes = EventIndex.selectEvents(events, Write.class);
    writes.removeIf(write -> write.outcome() == WriteOutcome.REFUSED);
    writes.sort(Comparator.comparingLong(Write::sequence).reversed());
    for (Write write : writes) {
      if (write.outcome() == WriteOutcome.APPLIED) {
        List<Write> candidates =
            candidatesByRevision.computeIfAbsent(write.revision(), _ -> new ArrayList<>(1));
        if (candidates.stream().noneMatch(later -> later.client() == write.client())) {
          candidates.add(write);
        }
      }
    }
    for (Event event : events) {
      if (event instanceof Event.EvidenceRead read) {
        addObservation(read.version(), read.digest());
      } else if (event instanceof Event.FinalEvidence state) {
        addObservation(state.version(), state.digest());
        finalVersion = state.version();
      }
    }
  }

  /** Ignores an observation that no write explains; the validators report it. */
  void addObservation(long version, long digest) {
    for (Write candidate : candidatesByRevision.getOrDefault(version, List.of())) {
      if (candidate.digest() == digest) {
        selectObserved(version, candidate);
        return;
      }
    }
    for (Write write : writes) {
      if (version > 0 && write.digest() == digest && getRevision(write) == 0) {
        inferredRevisions.put(write, version);
        selectObserved(version, write);
        return;
      }
    }
  }

  /** Returns the writes that were or may have been applied, in descending sequence order. */
  List<Write> getWrites() {
    return writes;
  }

  /** Returns the acknowledged or inferred revision of a write, or 0 if there is none. */
  long getRevision(Write write) {
    return write.outcome() == WriteOutcome.APPLIED
        ? write.revision()
        : inferredRevisions.getOrDefault(write, 0L);
  }

  /** Returns whether anybody read the value of {@code write} at its revision. */
  boolean isObserved(Write write) {
    return observedWrites.contains(write);
  }

  EvidenceTimeline build(boolean isRecord) {
    removeOvertakenWrites();
    if (isRecord) {
      removeUnchangedWrites();
    }
    Map<Long, List<Alternative>> alternatives = findAlternatives();
    Map<Long, Long> firstSendTimes = new HashMap<>();
    for (Write write : writes) {
      firstSendTimes.merge(getRevision(write), write.sendNanos(), Times::getEarliest);
    }
    Version[] versions = new Version[candidatesByRevision.size() + 1];
    long untilRevision = EvidenceTimeline.NO_REVISION;
    long nextSendNanos = Times.NEVER;
    for (int i = versions.length - 1; i >= 0; i--) {
      Map.Entry<Long, List<Write>> entry = candidatesByRevision.lowerEntry(untilRevision);
      long revision = entry == null ? 0 : entry.getKey();
      List<Alternative> ownAlternatives = alternatives.getOrDefault(revision, List.of());
      for (Alternative alternative : ownAlternatives) {
        nextSendNanos = Times.getEarliest(nextSendNanos, alternative.write().sendNanos());
      }
      long digest = entry == null ? 0 : entry.getValue().getFirst().digest();
      long sendNanos = entry == null ? Times.UNKNOWN : entry.getValue().getFirst().sendNanos();
      versions[i] =
          new Version(revision, untilRevision, digest, sendNanos, nextSendNanos, ownAlternatives);
      nextSendNanos =
          Times.getEarliest(nextSendNanos, firstSendTimes.getOrDefault(revision, Times.NEVER));
      untilRevision = revision;
    }
    return new EvidenceTimeline(versions);
  }

  private void selectObserved(long revision, Write write) {
    candidatesByRevision.put(revision, new ArrayList<>(List.of(write)));
    observedWrites.add(write);
  }

  /** A write that arrives after a later one of its client is acknowledged, and changes nothing. */
  private void removeOvertakenWrites() {
    Map<Integer, Long> laterRevisionByClient = new HashMap<>();
    for (Write write : writes) {
      long revision = getRevision(write);
      List<Write> candidates = candidatesByRevision.get(revision);
      if (candidates != null
          && laterRevisionByClient.merge(write.client(), revision, Math::min) < revision
          && !isObserved(write)) {
        candidates.remove(write);
        candidatesByRevision.remove(revision, List.of());
      }
    }
  }

  /** A write that repeats the record's value makes no version. */
  private void removeUnchangedWrites() {
    Set<Long> uncertainRevisions = findAlternatives().keySet();
    Map.Entry<Long, List<Write>> previous = null;
    for (Map.Entry<Long, List<Write>> entry : new TreeMap<>(candidatesByRevision).entrySet()) {
      Write write = entry.getValue().getFirst();
      if (previous != null
          && entry.getValue().size() == 1
          && write.digest() == previous.getValue().getFirst().digest()
          // An observed version proves that an unseen write had changed the value.
          && !(isObserved(write) && uncertainRevisions.contains(previous.getKey()))) {
        candidatesByRevision.remove(entry.getKey());
      }
      previous = entry;
    }
  }

  /** Returns the alternatives to the version at each revision. */
  private Map<Long, List<Alternative>> findAlternatives() {
    Map<Long, List<Alternative>> alternatives = new HashMap<>();
    candidatesByRevision.forEach(
        (revision, candidates) -> {
          for (Write write : candidates.subList(1, candidates.size())) {
            addAlternative(
                alternatives, revision, new Alternative(write, EvidenceTimeline.NO_REVISION));
          }
        });
    // A write is never applied over a later write of the same client.
    Map<Integer, Long> laterRevisionByClient = new HashMap<>();
    for (Write write : writes) {
      if (getRevision(write) != 0) {
        laterRevisionByClient.merge(write.client(), getRevision(write), Math::min);
        continue;
      }
      long from = acknowledgedRevisions.getBound(write.sendNanos()) + 1;
      long until =
          Math.min(finalVersion, laterRevisionByClient.getOrDefault(write.client(), finalVersion));
      if (from < until) {
        Alternative alternative = new Alternative(write, until);
        Long first = candidatesByRevision.floorKey(from);
        addAlternative(alternatives, first == null ? 0 : first, alternative);
        for (long revision : candidatesByRevision.subMap(from, false, until, false).keySet()) {
          addAlternative(alternatives, revision, alternative);
        }
      }
    }
    return alternatives;
  }

  private static void addAlternative(
      Map<Long, List<Alternative>> alternatives, long revision, Alternative alternative) {
    alternatives.computeIfAbsent(revision, _ -> new ArrayList<>()).add(alternative);
  }
}
