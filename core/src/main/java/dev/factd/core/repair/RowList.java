package dev.factd.core.repair;

import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.worker.FunctionState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of the {@link Backlog} that have one state and, if they are READY, one rank. */
final class RowList {
  enum State {
    READY,
    NO_WORKER,
    GUARDED,
    BACKOFF,
    /** Waits for a change of an input fact. */
    PARKED
  }

  /** What the policy needs to rank a fact. See {@link Repair} and {@link Task#wasBlocked}. */
  record Rank(
      Cause cause,
      int depth,
      int readLevel,
      boolean isExpedited,
      boolean isRetry,
      boolean isChurning,
      long staleRevision,
      byte inputHashBucket,
      boolean wasBlocked) {
    /** Returns a rank that ignores the fact's depth, reads and inputs. */
    Rank toCoarse(boolean isExpedited, boolean isRetry) {
      return new Rank(cause, 0, 0, isExpedited, isRetry, cause.isChurning, 0, (byte) 0, wasBlocked);
    }

    /** Returns the rank of a fact that another repair waits for. */
    Rank toRequested() {
      boolean isChurning = cause.isChurning;
      return new Rank(
          cause, isChurning ? 0 : depth, 0, true, isRetry, isChurning, 0, (byte) 0, wasBlocked);
    }

    Rank withReadLevel(int level) {
      return new Rank(
          cause,
          depth,
          level,
          isExpedited,
          isRetry,
          isChurning,
          staleRevision,
          inputHashBucket,
          wasBlocked);
    }
  }

  /**
   * @param rank the rank that the rows have once they are READY
   * @param dueNanos the end of a BACKOFF
   */
  record Key(State state, FunctionState function, Rank rank, long dueNanos) {}

  /** Stands for the whole list in the {@link TaskQueue}, until it is selected. */
  final class QueueEntry implements Repair {
    RowList getList() {
      return RowList.this;
    }

    @Override
    public boolean isQueued() {
      return Objects.equals(queueEntry, this);
    }

    @Override
    public boolean isAwaited() {
      return false;
    }

    @Override
    public boolean isExpedited() {
      return key.rank().isExpedited();
    }

    @Override
    public boolean isRequested() {
      return key.rank().isExpedited();
    }

    @Override
    public boolean isInStorm() {
      return key.rank().cause().isStorm();
    }

    @Override
    public int getFlowWeight() {
      return key.rank().cause().getWeight();
    }

    @Override
    public boolean hasReceivedInputs() {
      return false;
    }

    @Override
    public boolean isRetry() {
      return key.rank().isRetry();
    }

    @Override
    public boolean isChurning() {
      return key.rank().isChurning();
    }

    @Override
    public long getFlowId() {
      return key.rank().cause().computeFlowId(key.function(), needsOwnFlow);
    }

    @Override
    public int getReadLevel() {
      return key.rank().readLevel();
    }

    @Override
    public int getDepth() {
      return key.rank().depth();
    }

    @Override
    public long getStaleRevision() {
      return key.rank().staleRevision();
    }

    @Override
    public byte getInputHashBucket() {
      return key.rank().inputHashBucket();
    }
  }

  final int head;
  Key key;
  int rowCount;
  final ReadAheadPosition readAheadPosition = new ReadAheadPosition();

  /** See {@link Task#needsOwnFlow}. */
  boolean needsOwnFlow;

  @Nullable QueueEntry queueEntry;

  RowList(int head, Key key) {
    this.head = head;
    this.key = key;
  }
}
