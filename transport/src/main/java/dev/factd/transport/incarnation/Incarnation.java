package dev.factd.transport.incarnation;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * One process of a node. A greater incarnation fences all lesser ones of that node.
 *
 * @param processId random for each process, because a cloned disk repeats {@code generation}
 */
public record Incarnation(long generation, long processId) implements Comparable<Incarnation> {
  private static final int RANDOM_BIT_COUNT = 20;

  /** The process id starts with the clock, so that logs and packet traces tell processes apart. */
  public static Incarnation create(long clockMillis, RandomGenerator random) {
    return new Incarnation(
        clockMillis, (clockMillis << RANDOM_BIT_COUNT) | random.nextInt(1 << RANDOM_BIT_COUNT));
  }

  public Instant getStartTime() {
    return Instant.ofEpochMilli(processId >> RANDOM_BIT_COUNT);
  }

  @Override
  public int compareTo(Incarnation other) {
    int order = Long.compare(generation, other.generation);
    return order != 0 ? order : Long.compare(processId, other.processId);
  }
}
