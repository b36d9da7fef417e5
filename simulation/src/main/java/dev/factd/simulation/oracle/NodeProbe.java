package dev.factd.simulation.oracle;

import dev.factd.simulation.runtime.SimulatedProcess;

/** What the oracle may know about one run of a node, beyond its API. */
public interface NodeProbe {
  int getNodeId();

  int getShardCount();

  SimulatedProcess getProcess();

  /** Returns whether the node has had no round trip to a root majority since a scheduler time. */
  boolean isInMinoritySince(long timeNanos);

  /** Returns whether no root majority could send to the node since a scheduler time. */
  boolean isUnreachableSince(long timeNanos);

  /** Returns whether the node could send to no root majority since a scheduler time. */
  boolean isUnableToSendSince(long timeNanos);

  /** Returns whether the node's root replica has caught up since the node started. */
  boolean hasCaughtUp();
}
