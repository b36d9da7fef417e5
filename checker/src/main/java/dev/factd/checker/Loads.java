package dev.factd.checker;

import dev.factd.checker.history.Event;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expands the {@link Event.Load}s of a history to writes on demand. Immutable. */
final class Loads {
  private final Oracle oracle;
  private final List<Event.Load> loads;
  private final int[] firstRecords;

  Loads(List<Event.Load> loads, Oracle oracle) {
    this.oracle = oracle;
    this.loads = loads.stream().sorted(Comparator.comparingInt(Event.Load::firstEvidence)).toList();
    firstRecords = this.loads.stream().mapToInt(Event.Load::firstEvidence).toArray();
  }

  /** Returns the write that loaded the record, if any. */
  Event.@Nullable Write findWrite(int evidence) {
    int position = Arrays.binarySearch(firstRecords, evidence);
    int index = position >= 0 ? position : -position - 2;
    return index >= 0 && evidence - firstRecords[index] < loads.get(index).count()
        ? createWrite(loads.get(index), evidence)
        : null;
  }

  /** Returns the write of each load's first record. */
  List<Event.Write> listFirstWrites() {
    return loads.stream().map(load -> createWrite(load, load.firstEvidence())).toList();
  }

  private Event.Write createWrite(Event.Load load, int evidence) {
    return new Event.Write(
        evidence,
        oracle.computeInitialDigest(evidence),
        load.client(),
        load.sequence(),
        Event.ANY_NODE,
        load.sendNanos(),
        load.endNanos(),
        Event.WriteOutcome.APPLIED,
        load.revision());
  }
}
