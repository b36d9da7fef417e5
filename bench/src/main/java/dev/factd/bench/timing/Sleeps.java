package dev.factd.bench.timing;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;

/** Accurate sleeps without busy waiting. */
public final class Sleeps {
  private static final int PR_SET_TIMERSLACK = 29;

  private Sleeps() {}

  /** Returns at or after {@code deadlineNanos} on the {@link System#nanoTime} clock. */
  public static void sleepUntil(long deadlineNanos) throws InterruptedException {
    do {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    } while (deadlineNanos - System.nanoTime() > 0);
  }

  public static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  /**
   * Removes the 50 microseconds by which Linux may delay each timer, for the calling thread and for
   * the threads that it creates afterwards. Does nothing on other systems.
   */
  public static void minimizeTimerSlack() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try {
      var _ = (int) prctl.invokeExact(PR_SET_TIMERSLACK, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("prctl(PR_SET_TIMERSLACK) failed", e);
    }
  }
}
