package dev.factd.launcher;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Runs a main class, and halts the JVM when its parent process exits, even by SIGKILL. */
final class ChildMain {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private ChildMain() {}

  /** The arguments are the parent's pid, the main class, and the arguments of the main class. */
  static void main(String[] arguments) throws Throwable {
    long parentPid = Long.parseLong(arguments[0]);
    Thread.ofPlatform().daemon().name("parent-monitor").start(() -> haltAfterParent(parentPid));
    Method main = Class.forName(arguments[1]).getDeclaredMethod("main", String[].class);
    main.setAccessible(true);
    MethodHandles.lookup()
        .unreflect(main)
        .invoke(Arrays.copyOfRange(arguments, 2, arguments.length));
  }

  private static void haltAfterParent(long parentPid) {
    while (ProcessHandle.current().parent().filter(p -> p.pid() == parentPid).isPresent()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    Runtime.getRuntime().halt(1);
  }
}
