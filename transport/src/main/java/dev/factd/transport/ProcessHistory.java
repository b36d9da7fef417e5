package dev.factd.transport;

import java.net.ProtocolException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The processes that have answered at one node's address, or have sent as it through a relay.
 * Thread-safe.
 *
 * <p>A suspended process may resume after another has replaced it. It has not restarted, so it
 * would vote and answer without the entries that its successor has acknowledged.
 */
final class ProcessHistory {
  private static final int RANDOM_BIT_COUNT = 20;

  private final Map<Long, Long> firstHelloNanosByProcess = new HashMap<>();
  private final Set<Long> replacedProcessIds = ConcurrentHashMap.newKeySet();

  /** Returns an id that exceeds those of earlier processes, unless the clock has gone back. */
  static long createProcessId() {
    return (System.currentTimeMillis() << RANDOM_BIT_COUNT)
        | new SecureRandom().nextInt(1 << RANDOM_BIT_COUNT);
  }

  /**
   * Records the answer to a connection attempt that began at {@code attemptNanos}. Its sender has
   * replaced every process that had answered by then. A delayed hello so replaces no later process.
   */
  synchronized void recordHello(Hello hello, long attemptNanos, long nowNanos)
      throws ProtocolException {
    verifyIsNotReplaced(hello);
    recordProcess(hello.processId(), attemptNanos, nowNanos);
  }

  /**
   * Returns whether a relayed frame of {@code processId} is admitted. A new process replaces all
   * others, unless its id is lower: a delayed frame must not replace the current process. If the
   * clock has gone back, the new process is therefore admitted only after a direct hello.
   */
  synchronized boolean admitProcess(long processId, long nowNanos) {
    if (firstHelloNanosByProcess.containsKey(processId)) {
      return true;
    }
    if (replacedProcessIds.contains(processId)
        || firstHelloNanosByProcess.keySet().stream().anyMatch(id -> id > processId)) {
      return false;
    }
    recordProcess(processId, nowNanos, nowNanos);
    return true;
  }

  private void recordProcess(long processId, long attemptNanos, long nowNanos) {
    firstHelloNanosByProcess.forEach(
        (otherId, helloNanos) -> {
          if (otherId != processId && helloNanos - attemptNanos < 0) {
            replacedProcessIds.add(otherId);
          }
        });
    firstHelloNanosByProcess.keySet().removeIf(replacedProcessIds::contains);
    firstHelloNanosByProcess.putIfAbsent(processId, nowNanos);
  }

  void verifyIsNotReplaced(Hello hello) throws ProtocolException {
    if (replacedProcessIds.contains(hello.processId())) {
      throw new ProtocolException(
          "another process has replaced this one as node "
              + hello.senderId()
              + "; stop it, or restart it so that it catches up");
    }
  }
}
