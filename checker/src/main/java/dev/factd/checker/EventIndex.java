package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Groups a history's events by fact and evidence record, at 8 bytes an event. Thread-safe. */
final class EventIndex {
  private final History history;
  private final int factCount;
  private final int evidenceCount;
  // Groups: the notices of each fact, its other events, each evidence record, then all the rest.
  private final AtomicIntegerArray groupEnds;
  private final long[] addresses;

  EventIndex(History history, Oracle oracle) {
    this.history = history;
    factCount = oracle.getFactCount();
    evidenceCount = oracle.getEvidenceCount();
    groupEnds = new AtomicIntegerArray(Math.toIntExact(2L * factCount + evidenceCount + 1));
    history.visitEvents((event, _) -> groupEnds.incrementAndGet(getGroup(event)));
    int eventCount = 0;
    for (int group = 0; group < groupEnds.length(); group++) {
      int groupSize = groupEnds.getPlain(group);
      groupEnds.setPlain(group, eventCount);
      eventCount = Math.addExact(eventCount, groupSize);
    }
    addresses = new long[eventCount];
    history.visitEvents(
        (event, address) -> addresses[groupEnds.getAndIncrement(getGroup(event))] = address);
  }

  List<Event.Notice> readNotices(int fact) {
    return selectEvents(readGroup(fact), Event.Notice.class);
  }

  /** Returns the fact's events other than notices. */
  List<Event> readFactEvents(int fact) {
    return readGroup(factCount + fact);
  }

  List<Event> readEvidenceEvents(int evidence) {
    return readGroup(2 * factCount + evidence);
  }

  /** Returns the faults and subscriptions. */
  List<Event> readRunEvents() {
    return readGroup(groupEnds.length() - 1);
  }

  static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> type) {
    List<T> selected = new ArrayList<>();
    for (Event event : events) {
      if (type.isInstance(event)) {
        selected.add(type.cast(event));
      }
    }
    return selected;
  }

  private List<Event> readGroup(int group) {
    int start = group == 0 ? 0 : groupEnds.get(group - 1);
    int end = groupEnds.get(group);
    List<Event> events = new ArrayList<>(end - start);
    for (int i = start; i < end; i++) {
      events.add(history.readEvent(addresses[i]));
    }
    return events;
  }

  private int getGroup(Event event) {
    return switch (event) {
      case Event.Notice notice -> Objects.checkIndex(notice.fact(), factCount);
      case Event.FactEvent other -> factCount + Objects.checkIndex(other.fact(), factCount);
      case Event.Leadership leadership ->
          factCount + Objects.checkIndex(leadership.fact(), factCount);
      case Event.Write write -> getEvidenceGroup(write.evidence());
      case Event.EvidenceRead read -> getEvidenceGroup(read.evidence());
      case Event.FinalEvidence state -> getEvidenceGroup(state.evidence());
      case Event.Fault _, Event.Subscription _ -> groupEnds.length() - 1;
    };
  }

  private int getEvidenceGroup(int evidence) {
    return 2 * factCount + Objects.checkIndex(evidence, evidenceCount);
  }
}
