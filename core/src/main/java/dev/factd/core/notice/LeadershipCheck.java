package dev.factd.core.notice;

/** A barrier and a confirmation of this term's leadership, which both start after the call. */
@FunctionalInterface
public interface LeadershipCheck {
  /** Runs {@code onConfirmed} on the shard loop, or else {@code onRefused} on any thread. */
  void confirmLeadership(Runnable onConfirmed, Runnable onRefused);
}
