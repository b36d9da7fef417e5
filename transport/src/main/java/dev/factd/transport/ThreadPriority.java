package dev.factd.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Gives a thread a larger share of a saturated CPU. It is for the few threads that every barrier,
 * write and election waits for, in each of several steps. See journal/overload-failover.md.
 *
 * <p>It has an effect only on Linux, with CAP_SYS_NICE or a sufficient RLIMIT_NICE. {@link
 * Thread#setPriority} has none there by default.
 */
public final class ThreadPriority {
  /** About nine times the weight of another thread. */
  static final int NICE_INCREMENT = -10;

  private static final int CALLING_THREAD = 0;
  private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

  private ThreadPriority() {}

  /** Returns a factory whose threads call {@link #raiseCurrentThread} first. */
  public static ThreadFactory wrapFactory(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              raiseCurrentThread();
              task.run();
            });
  }

  /** The threads that the caller starts later do not inherit a negative nice value. */
  public static void raiseCurrentThread() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      // This comes first, because linking a function takes tens of milliseconds of CPU time.
      var _ = (int) linkFunction("nice", JAVA_INT).invokeExact(NICE_INCREMENT);
      int policy = (int) linkFunction("sched_getscheduler", JAVA_INT).invokeExact(CALLING_THREAD);
      // The zeros are a sched_param. Only a real-time policy rejects it, and ignores nice values.
      var _ =
          (int)
              linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS)
                  .invokeExact(CALLING_THREAD, policy | SCHED_RESET_ON_FORK, arena.allocate(64));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice or sched_setscheduler", e);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
