package dev.factd.cli.common;

/** Runs an action once: on close, or when SIGINT or SIGTERM ends the JVM first. Thread-safe. */
public final class ShutdownAction implements AutoCloseable {
  private final Runnable action;
  private boolean hasRun;

  public ShutdownAction(Runnable action) {
    this.action = action;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public synchronized void close() {
    if (!hasRun) {
      hasRun = true;
      action.run();
    }
  }
}
