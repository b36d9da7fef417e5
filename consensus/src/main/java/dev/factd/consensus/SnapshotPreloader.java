package dev.factd.consensus;

import java.io.IOException;
import java.io.InputStream;

/** Decodes the stored snapshot of a replica that is not open yet. */
public interface SnapshotPreloader {
  /** Runs on a background thread, and must not touch any live state. */
  DecodedState decodeSnapshot(InputStream input) throws IOException;

  /** The content of a snapshot. It is installed or discarded at most once. */
  interface DecodedState {
    /**
     * Does a few milliseconds at most of work that would otherwise follow the installation, and
     * returns whether more remains. A background thread calls it while the replica is not open.
     */
    default boolean runIdleStep() {
      return false;
    }

    /** Stands for the result of {@link StateMachine#readSnapshot}. Runs on the group's loop. */
    void installInto(StateMachine stateMachine);

    /** Releases the state's resources. Any thread may call it. */
    void discard();
  }
}
