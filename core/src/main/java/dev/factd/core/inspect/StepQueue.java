package dev.factd.core.inspect;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Runs steps in order, each in its own task. At most one is in the queue of the loop, so other
 * tasks wait for one step, however many are pending. Only the loop may use it.
 */
final class StepQueue implements Executor {
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private final CoalescedTask nextStep;

  StepQueue(EventLoop loop) {
    nextStep = new CoalescedTask(loop, this::runStep);
  }

  @Override
  public void execute(Runnable step) {
    steps.add(step);
    nextStep.queueRun();
  }

  private void runStep() {
    steps.remove().run();
    if (!steps.isEmpty()) {
      nextStep.queueRun();
    }
  }
}
