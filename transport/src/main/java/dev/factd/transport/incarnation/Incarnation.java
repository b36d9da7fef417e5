package dev.factd.transport.incarnation;

/**
 * One process of a node. A greater incarnation fences all lesser ones of that node.
 *
 * @param processId random for each process, because a cloned disk repeats {@code generation}
 */
public record Incarnation(long generation, long processId) implements Comparable<Incarnation> {
  @Override
  public int compareTo(Incarnation other) {
    int order = Long.compare(generation, other.generation);
    return order != 0 ? order : Long.compare(processId, other.processId);
  }
}
