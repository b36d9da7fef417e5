package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Groups a history's events by fact and evidence record, at 8 bytes an event. It ignores the facts
 * of other partitions. Thread-safe.
 */
final class EventIndex {
  private static final int NO_GROUP = -1;

  private final History history;
  private final Oracle oracle;
  private final Partition partition;
  private final int localFactCount;
  private final int evidenceCount;
  // Groups: the notices of each fact, its other events, each evidence record, then all the rest.
  private final AtomicIntegerArray groupEnds;
  private final long[] addresses;

  EventIndex(History history, Oracle oracle, Partition partition) {
    this.history = history;
    this.oracle = oracle;
    this.partition = partition;
    localFactCount = partition.partitioning().getLocalIndexLimit();
    evidenceCount = oracle.getEvidenceCount();
    groupEnds = new AtomicIntegerArray(Math.toIntExact(2L * localFactCount + evidenceCount + 1));
    visitGroups((group, _) -> groupEnds.incrementAndGet(group));
    int eventCount = 0;
    for (int group = 0; group < groupEnds.length(); group++) {
      int groupSize = groupEnds.getPlain(group);
      groupEnds.setPlain(group, eventCount);
      eventCount = Math.addExact(eventCount, groupSize);
    }
    addresses = new long[eventCount];
    visitGroups((group, address) -> addresses[groupEnds.getAndIncrement(group)] = address);
  }

  private interface GroupVisitor {
    void visitEvent(int group, long address);
  }

  List<Event.Notice> readNotices(int fact) {
    return selectEvents(readGroup(getFactGroup(0, fact)), Event.Notice.class);
  }

  /** Returns the fact's events other than notices. */
  List<Event> readFactEvents(int fact) {
    return readGroup(getFactGroup(localFactCount, fact));
  }

  /** Returns the record's events other than its load. */
  List<Event> readEvidenceEvents(int evidence) {
    return readGroup(getEvidenceGroup(evidence));
  }

  /** Returns the faults, subscriptions and loads. */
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

  private void visitGroups(GroupVisitor visitor) {
    history.visitEvents(
        (event, address) -> {
          int group = getGroup(event);
          if (group != NO_GROUP) {
            visitor.visitEvent(group, address);
          }
        });
  }

  private int getGroup(Event event) {
    return switch (event) {
      case Event.Notice notice -> getFactGroup(0, notice.fact());
      case Event.FactEvent other -> getFactGroup(localFactCount, other.fact());

      case Event.Write write -> getEvidenceGroup(write.evidence());
      case Event.EvidenceRead read -> getEvidenceGroup(read.evidence());
      case Event.FinalEvidence state -> getEvidenceGroup(state.evidence());
      case Event.Fault _, Event.Subscription _, Event.Load _ -> groupEnds.length() - 1;
    };
  }

  private int getFactGroup(int firstGroup, int fact) {
    return partition.containsFact(Objects.checkIndex(fact, oracle.getFactCount()))
        ? firstGroup + partition.partitioning().getLocalIndex(fact)
        : NO_GROUP;
  }

  private int getEvidenceGroup(int evidence) {
    return 2 * localFactCount + Objects.checkIndex(evidence, evidenceCount);
  }
}
