package dev.factd.transport;

import java.net.ProtocolException;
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
  private final Map<Long, Long> firstHelloNanosByProcess = new HashMap<>();
  private final Set<Long> replacedProcessIds = ConcurrentHashMap.newKeySet();

  /**
   * Records the answer to a connection attempt that began at {@code attemptNanos}. Its sender has
   * replaced every process that had answered by then. A delayed hello so replaces no later process.
   */
  synchronized void recordHello(Hello hello, long attemptNanos, long nowNanos)
      throws ProtocolException {
    verifyIsNotReplaced(hello);
    recordProcess(hello.processId(), attemptNanos, nowNanos);
  }

  /** Returns false for a replaced process. One that is new replaces all others. */
  synchronized boolean admitProcess(long processId, long nowNanos) {
    if (replacedProcessIds.contains(processId)) {
      return false;
    }
    if (!firstHelloNanosByProcess.containsKey(processId)) {
      recordProcess(processId, nowNanos, nowNanos);
    }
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
