package dev.factd.consensus;

/** Identifies a log entry. The order is Raft's order of logs: by term, then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position of an empty log. */
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  public static LogPosition max(LogPosition first, LogPosition second) {
    return first.isAtLeast(second) ? first : second;
  }
}
