package dev.factd.core.repair;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Issues the counters of a term's fencing tokens, and finds a lease by its counter. The low bits of
 * a counter are its lease's index in an array, so the leases of one batch are adjacent.
 */
final class LeaseIndex {
  private @Nullable ActiveLease[] leases = new ActiveLease[64];
  private int count;
  private long lastCounter;

  int getCount() {
    return count;
  }

  /** Returns a higher counter than all earlier calls, which {@link #add} accepts until the next. */
  long takeCounter() {
    if (2 * count >= leases.length) {
      List<ActiveLease> all = copyAll();
      leases = new ActiveLease[2 * leases.length];
      all.forEach(lease -> leases[getIndex(lease.counter)] = lease);
    }
    do {
      lastCounter++;
    } while (leases[getIndex(lastCounter)] != null);
    return lastCounter;
  }

  void add(ActiveLease lease) {
    leases[getIndex(lease.counter)] = lease;
    count++;
  }

  @Nullable ActiveLease get(long counter) {
    ActiveLease lease = leases[getIndex(counter)];
    return lease != null && lease.counter == counter ? lease : null;
  }

  void remove(long counter) {
    if (get(counter) != null) {
      leases[getIndex(counter)] = null;
      count--;
    }
  }

  /** Returns the leases in about the order of their grants. */
  List<ActiveLease> copyAll() {
    List<ActiveLease> copy = new ArrayList<>(count);
    for (long counter = lastCounter + 1; copy.size() < count; counter++) {
      ActiveLease lease = leases[getIndex(counter)];
      if (lease != null) {
        copy.add(lease);
      }
    }
    return copy;
  }

  private int getIndex(long counter) {
    return (int) counter & (leases.length - 1);
  }
}
