package dev.factd.bench.control;

/** All that a coordinator can have an agent do. The agent's own options fix the command line. */
public enum ProcessAction {
  START,
  KILL,
  PAUSE,
  RESUME
}
