package dev.factd.core.repair;

import dev.factd.core.table.RowTable;

/**
 * The layout of a stale fact's off-heap row. With the outcome in the fact's record, it has all that
 * a task needs to continue. A row fills one cache line. See journal/status-rows.md.
 */
final class StatusRows {
  /** The logged outcome has the task's attempt. */
  static final int HAS_ATTEMPT = 1;

  /** The failure of that attempt still applies. */
  static final int FAILED = 1 << 1;

  /** See {@link Task#mayHaveUnloggedRuns}. */
  static final int UNLOGGED_RUNS = 1 << 2;

  static final int LOST_LEASE = 1 << 3;

  // These describe the first input of a PARKED fact.
  static final int INPUT_BLOCKED = 1 << 4;
  static final int INPUT_UNDEFINED = 1 << 5;
  static final int INPUT_IS_HINT = 1 << 6;
  static final int WAIT_CERTAIN = 1 << 7;

  /** A PARKED fact needs an undefined fact, directly or through its inputs. */
  static final int NEEDS_DEFINITION = 1 << 9;

  static final int WAIT_FLAGS =
      INPUT_BLOCKED | INPUT_UNDEFINED | INPUT_IS_HINT | WAIT_CERTAIN | NEEDS_DEFINITION;

  /** See {@link Task#isMarked}. */
  static final int MARKED = 1 << 8;

  private static final int HASH = RowTable.FIRST_OFFSET;
  private static final int STALE_NANOS = 16;
  private static final int PARKED_NANOS = 24;
  private static final int CAUSE_REVISION = 32;
  private static final int LIST_HEAD = 40;
  private static final int FIRST_EDGE = 44;
  private static final int ATTEMPT_COUNT = 48;
  private static final int FAILED_OFFER_INDEX = 52;
  private static final int FLAGS = 56;
  private static final int BACKOFF_COUNT = 60;
  private static final int LOST_LEASE_COUNT = 61;
  private static final int LOST_RUN_COUNT = 62;
  private static final int CRASHED_ATTEMPT_COUNT = 63;
  private static final int ROW_BYTES = 64;

  final RowTable table = new RowTable(ROW_BYTES);
  private final int[] flagCounts = new int[Integer.SIZE];

  int allocateRow(long factHash, long staleNanos) {
    int row = table.allocateRow();
    table.setLong(row, HASH, factHash);
    table.setLong(row, STALE_NANOS, staleNanos);
    return row;
  }

  void appendRow(int head, int row) {
    table.appendRow(head, row);
    table.setInt(row, LIST_HEAD, head);
  }

  int getListHead(int row) {
    return table.getInt(row, LIST_HEAD);
  }

  long getHash(int row) {
    return table.getLong(row, HASH);
  }

  long getStaleNanos(int row) {
    return table.getLong(row, STALE_NANOS);
  }

  int getFlags(int row) {
    return table.getInt(row, FLAGS);
  }

  boolean hasFlag(int row, int flag) {
    return (getFlags(row) & flag) != 0;
  }

  void setFlags(int row, int flags) {
    for (int changed = flags ^ getFlags(row); changed != 0; changed &= changed - 1) {
      int bit = Integer.numberOfTrailingZeros(changed);
      flagCounts[bit] += (flags >>> bit & 1) != 0 ? 1 : -1;
    }
    table.setInt(row, FLAGS, flags);
  }

  int countRowsWithFlag(int flag) {
    return flagCounts[Integer.numberOfTrailingZeros(flag)];
  }

  /** Returns the edge to the first input that a PARKED fact lacks. */
  int getFirstEdge(int row) {
    return table.getInt(row, FIRST_EDGE);
  }

  void setFirstEdge(int row, int edge) {
    table.setInt(row, FIRST_EDGE, edge);
  }

  long getParkedNanos(int row) {
    return table.getLong(row, PARKED_NANOS);
  }

  /** See {@link Attempt#causeRevision}. */
  long getCauseRevision(int row) {
    return table.getLong(row, CAUSE_REVISION);
  }

  int getAttemptCount(int row) {
    return hasFlag(row, HAS_ATTEMPT) ? table.getInt(row, ATTEMPT_COUNT) : 0;
  }

  /** Stores the counters of the task, which change too often to be logged. */
  void saveCounters(int row, Task task, long now) {
    table.setLong(row, PARKED_NANOS, now);
    table.setByte(row, CRASHED_ATTEMPT_COUNT, task.getCrashedAttemptCount());
    Attempt attempt = task.attempt;
    if (attempt != null) {
      table.setLong(row, CAUSE_REVISION, attempt.causeRevision);
      table.setInt(row, ATTEMPT_COUNT, attempt.count);
      table.setInt(row, FAILED_OFFER_INDEX, 1 + task.function.findOfferIndex(attempt.failedOffer));
      table.setByte(row, BACKOFF_COUNT, attempt.backoffCount);
      table.setByte(row, LOST_LEASE_COUNT, attempt.lostLeaseCount);
      table.setByte(row, LOST_RUN_COUNT, attempt.lostRunCount);
    }
  }

  void restoreCounters(int row, Task task) {
    if (hasFlag(row, LOST_LEASE)) {
      task.getOrCreateHistory().hasLostLease = true;
      task.setCrashedAttemptCount(table.getByte(row, CRASHED_ATTEMPT_COUNT));
    }
    Attempt attempt = task.attempt;
    if (attempt != null) {
      attempt.causeRevision = getCauseRevision(row);
      attempt.count = getAttemptCount(row);
      attempt.failedOffer = task.function.findOffer(table.getInt(row, FAILED_OFFER_INDEX) - 1);
      attempt.backoffCount = table.getByte(row, BACKOFF_COUNT);
      attempt.lostLeaseCount = table.getByte(row, LOST_LEASE_COUNT);
      attempt.lostRunCount = table.getByte(row, LOST_RUN_COUNT);
    }
  }

  /** Call when the fact's function has a new version. */
  void clearCrashedAttempts(int row) {
    table.setByte(row, CRASHED_ATTEMPT_COUNT, 0);
  }
}
