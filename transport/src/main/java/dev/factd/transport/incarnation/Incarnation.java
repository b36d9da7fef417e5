package dev.factd.transport.incarnation;

import java.time.Instant;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * One process of a node. A greater incarnation fences all lesser ones of that node.
 *
 * @param processId random for each process, because a cloned disk repeats {@code generation}
 */
public record Incarnation(long generation, UUID processId) implements Comparable<Incarnation> {
  /** The random bits that follow the clock in the high half of a process id. */
  private static final int RANDOM_BIT_COUNT = 20;

  /**
   * The process id starts with the clock, for logs and packet traces, and ends with 84 random bits.
   */
  public static Incarnation create(long clockMillis, RandomGenerator random) {
    long highBits = (clockMillis << RANDOM_BIT_COUNT) | random.nextInt(1 << RANDOM_BIT_COUNT);
    return new Incarnation(clockMillis, new UUID(highBits, random.nextLong()));
  }

  public Instant getStartTime() {
    return Instant.ofEpochMilli(processId.getMostSignificantBits() >> RANDOM_BIT_COUNT);
  }

  @Override
  public int compareTo(Incarnation other) {
    int order = Long.compare(generation, other.generation);
    return order != 0 ? order : processId.compareTo(other.processId);
  }
}
