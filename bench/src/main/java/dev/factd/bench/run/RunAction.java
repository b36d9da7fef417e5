package dev.factd.bench.run;

/**
 * Runs on its own thread from the start of the measurement. The run waits for it to return before
 * it waits for convergence, and fails if it throws.
 */
@FunctionalInterface
public interface RunAction {
  void runAction(Run run) throws Exception;
}
