package dev.factd.bench.report;

import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event;
import dev.factd.checker.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.LongAdder;

/** What the coordinator observes during the measurement. Any thread may add to it. */
public final class Measurements {
  /** One write request. {@code revision} is 0 unless it was applied. */
  public record Write(
      List<Integer> records,
      long generation,
      long scheduledNanos,
      long sendNanos,
      long endNanos,
      long revision) {
    public boolean isApplied() {
      return revision > 0;
    }
  }

  /** A fault lasted for {@code interval}; its nodes were ready, or timed out, at rejoinNanos. */
  public record NodeFault(
      String type,
      List<Integer> nodeIds,
      Interval interval,
      boolean hasRejoined,
      long rejoinNanos) {}

  /** A rollout from its start until it was complete. Faults paused it {@code pauseCount} times. */
  public record Rollout(Event.RolloutFunction event, Interval interval, int pauseCount) {}

  /** A participant was paused or not running. */
  public record Outage(int index, Interval interval) {}

  /** The number of facts that were not VALID, summed over the shards that answered. */
  public record StaleCount(long nanos, long count) {}

  /** The memory and the disk space that the local nodes used, summed. */
  public record ResourceUsage(long nanos, long rssBytes, long diskBytes) {}

  /**
   * Every write, including those of storms and churns. Iterate only after the traffic. The garbage
   * collector copies a linked queue on one thread, which pauses all writers for that time.
   */
  public final List<Write> writes = Collections.synchronizedList(new ArrayList<>());

  /** The writes of each storm and churn, by index in the workload's events. */
  public final Map<Integer, List<Write>> writesByEvent = new ConcurrentHashMap<>();

  public final Queue<Rollout> rollouts = new ConcurrentLinkedQueue<>();
  public final Queue<NodeFault> nodeFaults = new ConcurrentLinkedQueue<>();
  public final Queue<Outage> workerPauses = new ConcurrentLinkedQueue<>();
  public final Queue<Outage> subscriberOutages = new ConcurrentLinkedQueue<>();
  public final Queue<StaleCount> staleCounts = new ConcurrentLinkedQueue<>();
  public final Queue<ResourceUsage> resourceUsages = new ConcurrentLinkedQueue<>();

  /** The facts that create_and_delete events have created and deleted. */
  public final LongAdder transientFactCount = new LongAdder();

  /** Faults on processes that this run does not control. */
  public final Queue<Event> skippedEvents = new ConcurrentLinkedQueue<>();

  /** Broken promises that the history cannot express. */
  public final Queue<Violation> violations = new ConcurrentLinkedQueue<>();

  /** Describes each rejoin or membership change that timed out. Any fails the run. */
  public final Set<String> timeouts = new CopyOnWriteArraySet<>();
}
