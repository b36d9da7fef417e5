package dev.factd.raft.rpc;

import java.util.ArrayDeque;

/**
 * Limits the unanswered bytes to one peer, and keeps requests in order. SOFAJRaft limits only their
 * number, so large entries would overflow the transport's queue and be dropped. Thread-safe.
 */
final class SendWindow {
  private static final long MAX_BYTES = 16 << 20;

  private record WaitingRequest(int bytes, Runnable send) {}

  private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private long unansweredBytes;

  /** Runs {@code send} now or later. The caller then calls {@link #release} exactly once. */
  synchronized void submit(int bytes, Runnable send) {
    waitingRequests.add(new WaitingRequest(bytes, send));
    sendWaitingRequests();
  }

  synchronized void release(int bytes) {
    unansweredBytes -= bytes;
    sendWaitingRequests();
  }

  private void sendWaitingRequests() {
    while (!waitingRequests.isEmpty() && unansweredBytes < MAX_BYTES) {
      WaitingRequest request = waitingRequests.removeFirst();
      unansweredBytes += request.bytes;
      request.send.run();
    }
  }
}
