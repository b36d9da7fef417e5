package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Times;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fault windows of a run. Immutable. */
final class Faults {
  private final Map<FaultKind, List<Fault>> faultsByKind = new EnumMap<>(FaultKind.class);

  Faults(List<Fault> faults) {
    for (FaultKind kind : FaultKind.values()) {
      faultsByKind.put(kind, faults.stream().filter(fault -> fault.kind() == kind).toList());
    }
  }

  List<Fault> getFaults(FaultKind kind) {
    return faultsByKind.getOrDefault(kind, List.of());
  }

  /** Returns a fault that is known to have affected {@code node} for the whole interval. */
  @Nullable Fault findEnclosing(FaultKind kind, int node, long startNanos, long endNanos) {
    for (Fault fault : getFaults(kind)) {
      if ((fault.target() == node || fault.target() == Event.ANY_NODE)
          && Times.isBefore(fault.startNanos(), startNanos)
          && startNanos <= endNanos
          && Times.isBefore(endNanos, fault.endNanos())) {
        return fault;
      }
    }
    return null;
  }

  /** Returns whether a fault may have affected {@code node} at some time in the interval. */
  boolean mayOverlap(FaultKind kind, int node, long startNanos, long endNanos) {
    for (Fault fault : getFaults(kind)) {
      if ((fault.target() == node || fault.target() == Event.ANY_NODE || node == Event.ANY_NODE)
          && !Times.isBefore(endNanos, fault.startNanos())
          && !Times.isBefore(fault.endNanos(), startNanos)) {
        return true;
      }
    }
    return false;
  }
}
