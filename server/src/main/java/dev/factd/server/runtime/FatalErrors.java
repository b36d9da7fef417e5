package dev.factd.server.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after a broken invariant or a disk error. The node recovers on restart. */
public final class FatalErrors {
  /** EX_SOFTWARE of sysexits.h. */
  public static final int EXIT_CODE = 70;

  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  /** Logs {@code error} and halts, without shutdown hooks, which could see the broken state. */
  public static void haltProcess(Throwable error) {
    try {
      LOG.error("Stopping the node after a fatal error", error);
      NonBlockingLogStream.STANDARD_ERROR.drainBuffer();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /** Runs {@code task}, and halts if it throws. */
  public static void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      haltProcess(error);
    }
  }
}
