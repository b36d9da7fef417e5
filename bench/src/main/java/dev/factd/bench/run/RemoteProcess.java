package dev.factd.bench.run;

import dev.factd.bench.agent.ProcessControl;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A child process of an agent. It counts as alive from a START until a KILL. Thread-safe. */
final class RemoteProcess implements ProcessControl {
  private final ParticipantLink agent;
  private final int index;
  private volatile boolean isAlive;

  RemoteProcess(ParticipantLink agent, int index) {
    this.agent = agent;
    this.index = index;
  }

  /** The future completes when the action has taken effect, or the agent's link is closed. */
  CompletableFuture<Long> startAction(ProcessAction action) throws IOException {
    isAlive = action == ProcessAction.START || (isAlive && action != ProcessAction.KILL);
    return agent.sendRequest(new Message.ControlProcess(index, action));
  }

  @Override
  public void applyAction(ProcessAction action) throws IOException {
    startAction(action).join();
  }

  @Override
  public boolean isAlive() {
    return isAlive;
  }

  @Override
  public boolean isStopped() throws IOException {
    return agent.sendRequest(new Message.CheckStopped(index)).join() == 1;
  }
}
