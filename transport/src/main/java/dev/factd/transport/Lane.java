package dev.factd.transport;

/** A class of peer traffic. Each has its own connection, so none queues behind another. */
public enum Lane {
  /** Barrier rounds and small forwarded lookups. Both ends run on the barrier loop. */
  BARRIER,
  /** Small messages that must not wait, such as votes and heartbeats. */
  CONTROL,
  /** Log entries, snapshots and forwarded requests. */
  BULK
}
