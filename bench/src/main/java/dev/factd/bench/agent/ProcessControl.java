package dev.factd.bench.agent;

import dev.factd.bench.control.ProcessAction;
import java.io.IOException;

/** One process of a run, across restarts, on this machine or behind an agent. Thread-safe. */
public interface ProcessControl {
  /** Returns when the action has taken effect. Only START applies to a killed process. */
  void applyAction(ProcessAction action) throws IOException;

  boolean isAlive();

  /** Returns whether the process has not run since the last PAUSE. */
  boolean isStopped() throws IOException;
}
