package dev.factd.launcher;

/** The CPU time of some threads, and their voluntary and involuntary context switches. */
public record ThreadUsage(long cpuNanos, long contextSwitchCount) {
  public static final ThreadUsage ZERO = new ThreadUsage(0, 0);

  public ThreadUsage plus(ThreadUsage other) {
    return new ThreadUsage(
        cpuNanos + other.cpuNanos, contextSwitchCount + other.contextSwitchCount);
  }

  public ThreadUsage minus(ThreadUsage other) {
    return new ThreadUsage(
        cpuNanos - other.cpuNanos, contextSwitchCount - other.contextSwitchCount);
  }
}
