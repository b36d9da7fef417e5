package dev.factd.consensus.replica;

import dev.factd.consensus.raft.Entry;
import java.util.List;

/** Observes a replica, on its loop. */
public interface ReplicaListener {
  /** Reports an event for the operator's log. {@code message} starts with a verb. */
  void onWarning(String message);

  /** This replica has stopped leading because its heartbeats arrived, and its entries did not. */
  default void onEntryLoss() {}

  default void onElected(long term) {}

  /** Gets each entry, with or without a payload, before the state machine does. */
  default void onCommitted(List<Entry> entries) {}
}
