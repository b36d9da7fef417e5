package dev.factd.simulation.runtime;

import dev.factd.core.table.WorkCounter;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The only source of time, order and randomness in a simulation. One thread owns a scheduler and
 * every object of its simulation.
 */
public final class Scheduler {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  /** The budget of a task, in steps of the {@link WorkCounter}. That is about 20 ms. */
  public static final long MAX_TASK_STEP_COUNT = 2_000_000;

  /** What a simulation prints to standard output. */
  public enum TraceLevel {
    NONE,
    /** Faults, leader changes, and client requests and responses. */
    API,
    /** Also the messages between nodes. */
    PEER
  }

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final TraceLevel traceLevel;
  private TimingModel timing = new TimingModel.Randomized(this);
  private boolean hasUrgentReplicaTasks;
  private long timeNanos;
  private long eventCount;

  public Scheduler(long seed, TraceLevel traceLevel) {
    this.random = new SplittableRandom(seed);
    this.traceLevel = traceLevel;
  }

  public TimingModel getTiming() {
    return timing;
  }

  public void setTiming(TimingModel timing) {
    this.timing = timing;
  }

  /** Lets the Raft tasks of shards that open later overtake other tasks, as on a server. */
  public void enableUrgentReplicaTasks() {
    hasUrgentReplicaTasks = true;
  }

  boolean hasUrgentReplicaTasks() {
    return hasUrgentReplicaTasks;
  }

  void checkTaskSteps(String loopName, long stepCount) {
    Invariant.TASK_IS_SHORT.check(
        stepCount <= MAX_TASK_STEP_COUNT,
        () ->
            "a task of "
                + loopName
                + " took "
                + stepCount
                + " steps; the budget is "
                + MAX_TASK_STEP_COUNT);
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(timeNanos + Math.max(0, delayNanos), eventCount++, action));
  }

  /** Runs {@code action} at random intervals for as long as {@code condition} holds. */
  public void repeatWhile(BooleanSupplier condition, long meanIntervalNanos, Runnable action) {
    schedule(
        drawExponential(meanIntervalNanos),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeatWhile(condition, meanIntervalNanos, action);
          }
        });
  }

  /** Runs events until {@code condition} holds. Returns false if the timeout elapses first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = timeNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        timeNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      timeNanos = event.timeNanos;
      event.action.run();
    }
    return true;
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public long drawExponential(long mean) {
    return (long) (random.nextExponential() * (double) mean);
  }

  /** Draws from {@code [minimum, maximum]}, with the same probability for each magnitude. */
  public long drawLogUniform(long minimum, long maximum) {
    double ratio = (double) maximum / (double) minimum;
    return (long) ((double) minimum * StrictMath.pow(ratio, random.nextDouble()));
  }

  /** Prints a line if tracing is enabled. {@code message} must not draw random numbers. */
  public void trace(Supplier<String> message) {
    if (traceLevel != TraceLevel.NONE) {
      String line = message.get().replaceAll("\\s+", " ");
      System.out.printf(Locale.ROOT, "%11.6f %s%n", (double) timeNanos / SECOND, line);
    }
  }

  public void tracePeerMessage(Supplier<String> message) {
    if (traceLevel == TraceLevel.PEER) {
      trace(message);
    }
  }
}
