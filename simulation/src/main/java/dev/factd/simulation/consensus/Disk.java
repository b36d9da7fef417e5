package dev.factd.simulation.consensus;

import dev.factd.core.wire.ClusterLayout;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The durable state of one node, by group id. A new disk is empty. */
public final class Disk {
  final Map<Integer, RaftLog> logs = new TreeMap<>();
  final Set<Integer> quarantinedGroupIds = new TreeSet<>();
  ClusterLayout layout = ClusterLayout.getDefaultInstance();

  /**
   * Replaces one group's log with that of {@code source}, which may have none, and returns this.
   */
  public Disk replaceLog(int groupId, Disk source) {
    logs.compute(groupId, (_, _) -> source.logs.get(groupId));
    return this;
  }

  @Override
  public String toString() {
    return logs.toString();
  }
}
