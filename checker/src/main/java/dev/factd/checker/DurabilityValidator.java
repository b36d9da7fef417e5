package dev.factd.checker;

import static dev.factd.checker.Rule.P1_DURABILITY;

import dev.factd.checker.EvidenceTimeline.Version;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Event.Write;
import dev.factd.checker.history.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** P1: nothing that was acknowledged or seen is lost, reordered or replaced by older data. */
final class DurabilityValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    Event.FinalFact state = history.finalState;
    if (state != null
        && state.status() != Status.REFUSED
        && !history.commits.isEmpty()
        && state.version() < history.commits.lastKey()) {
      history.report(
          P1_DURABILITY,
          "the final version is older than a commit",
          state,
          history.commits.lastEntry().getValue());
    }
    if (history.lookups.isEmpty()) {
      return;
    }
    LowerBounds accepted =
        new LowerBounds(history.acceptedAttempts, Attempt::endNanos, Attempt::version);
    LowerBounds seen = new LowerBounds(history.lookups, Lookup::endNanos, Lookup::version);
    for (Lookup lookup : history.lookups) {
      long minVersion =
          Math.max(accepted.getBound(lookup.startNanos()), seen.getBound(lookup.startNanos()));
      if (history.getReflectedVersion(lookup) < minVersion) {
        history.report(
            P1_DURABILITY,
            "version " + minVersion + " was acknowledged or seen before the lookup began",
            lookup,
            String.valueOf(history.commits.get(minVersion)));
      }
    }
  }

  @Override
  public void checkEvidence(EvidenceHistory history) {
    checkWriteOrder(history);
    checkReadOrder(history);
    for (Event event : history.events()) {
      if (event instanceof Event.EvidenceRead read) {
        long minRevision = history.run().getAcknowledgedRevision(read.startNanos(), 0);
        checkRead(history, read, read.version(), read.endNanos(), minRevision);
      } else if (event instanceof Event.FinalEvidence state) {
        checkRead(history, state, state.version(), Times.NEVER, EvidenceTimeline.FINAL_REVISION);
      }
    }
  }

  private static void checkRead(
      EvidenceHistory history, Event read, long version, long endNanos, long minRevision) {
    EvidenceTimeline timeline = history.run().getTimeline(history.evidence());
    Version required = timeline.getVersion(minRevision);
    if (timeline.getReflectedRevision(version, endNanos) < required.revision()) {
      history.report(P1_DURABILITY, "the read misses an acknowledged write", read, required);
    }
  }

  /** A version that one read has revealed is visible to every later read, on every node. */
  private static void checkReadOrder(EvidenceHistory history) {
    List<Event.EvidenceRead> reads =
        EventIndex.selectEvents(history.events(), Event.EvidenceRead.class);
    if (reads.isEmpty()) {
      return;
    }
    LowerBounds seen =
        new LowerBounds(reads, Event.EvidenceRead::endNanos, Event.EvidenceRead::version);
    EvidenceTimeline timeline = history.run().getTimeline(history.evidence());
    for (Event.EvidenceRead read : reads) {
      long minVersion = seen.getBound(read.startNanos());
      if (timeline.getReflectedRevision(read.version(), read.endNanos()) < minVersion) {
        history.report(
            P1_DURABILITY, "version " + minVersion + " was seen before the read began", read);
      }
    }
  }

  private static void checkWriteOrder(EvidenceHistory history) {
    TimelineBuilder builder = history.run().createBuilder(history.evidence());
    Map<Integer, Write> nextWriteByClient = new HashMap<>();
    for (Write write : builder.getWrites()) {
      long revision = builder.getRevision(write);
      if (revision == 0) {
        continue;
      }
      long earlierRevision = history.run().getAcknowledgedRevision(write.sendNanos(), 0);
      if (revision <= earlierRevision) {
        history.report(
            P1_DURABILITY,
            String.format(
                Locale.ROOT,
                "the write got revision %d, but revision %d was acknowledged before it was sent",
                revision,
                earlierRevision),
            write);
      }
      Write next = nextWriteByClient.get(write.client());
      if (next == null || revision <= builder.getRevision(next)) {
        nextWriteByClient.put(write.client(), write);
      } else if (builder.isObserved(write)) {
        history.report(
            P1_DURABILITY,
            String.format(
                Locale.ROOT,
                "the write was applied at revision %d, over the client's later write at revision %d",
                revision,
                builder.getRevision(next)),
            write,
            next);
      }
    }
  }
}
