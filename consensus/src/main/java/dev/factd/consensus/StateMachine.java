package dev.factd.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.Executor;

/** Consumes a replicated log. Methods run on the group's loop unless they say otherwise. */
public interface StateMachine {
  /** Applies a committed entry. Indexes increase, with gaps. Nobody modifies {@code payload}. */
  void applyEntry(long logIndex, long term, byte[] payload);

  /**
   * This replica leads, has committed an entry in {@code term} and has applied all earlier entries.
   * Called at most once for a term, after {@link #onCaughtUp} and {@link #onMembersChange}.
   */
  void onLeaderStart(long term);

  /** Leadership has ended. Entries that were appended may still be applied. */
  void onLeaderStop();

  /**
   * Reports the committed members: at the start, after a snapshot is loaded, and on each change.
   */
  void onMembersChange(CommittedMembers members);

  /**
   * The replica has rejoined: it has applied the last index that a confirmed leader had after this
   * replica was opened. Called once, and once more after each {@link #startEpoch}.
   */
  void onCaughtUp();

  /**
   * This replica is the first leader after an operator's recovery, which may have lost committed
   * entries. The state machine moves its counters to {@code epoch}. Its state then becomes the
   * snapshot at log index {@code epoch}, which every replica loads. See {@link RecoveryEpoch}.
   */
  default void startEpoch(long epoch) {}

  /**
   * Returns whether requests wait for followers to apply entries. If not, a busy leader saves
   * messages by letting its followers lag by about 20 ms. The result is constant, and any thread
   * may call this.
   */
  default boolean needsCurrentFollowers() {
    return false;
  }

  /**
   * Returns the size of the log, relative to the last snapshot, at which the next one is due. The
   * result is constant, and any thread may call this.
   */
  default double getMaxLogFraction() {
    return 1;
  }

  /** Returns whether a snapshot is due however short the log is. Any thread may call this. */
  default boolean needsSnapshot() {
    return false;
  }

  /** Captures the state after the entries applied so far. At most one capture is open at a time. */
  Snapshot captureSnapshot();

  /**
   * Decodes a snapshot on a background thread, without touching the live state.
   *
   * @param releaser runs a task on the group's loop, after all earlier calls, and waits for it. The
   *     task may free the live state, so that the node needs no memory for two copies: no entry is
   *     applied and no snapshot is captured until the result has run.
   * @return the action that replaces the live state; it runs on the group's loop
   */
  Runnable readSnapshot(InputStream input, Executor releaser) throws IOException;

  /** A captured state. One background thread writes it at most once, and always closes it. */
  interface Snapshot extends AutoCloseable {
    /** Throws {@link SnapshotAbandonedException} if the capture has needed too much memory. */
    void writeTo(OutputStream output) throws IOException;

    /** Returns the heap that holds unwritten parts which the live state has replaced. */
    default long getRetainedBytes() {
      return 0;
    }

    /** Like {@link #getRetainedBytes}, for off-heap memory. */
    default long getRetainedOffHeapBytes() {
      return 0;
    }

    @Override
    void close();
  }
}
