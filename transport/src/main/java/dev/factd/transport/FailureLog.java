package dev.factd.transport;

import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.SocketException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs connection failures at a bounded rate, since peers retry quickly. Thread-safe. */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final long MIN_INTERVAL_NANOS = 1_000_000_000;

  private long lastLogNanos = System.nanoTime() - MIN_INTERVAL_NANOS;

  synchronized void logFailure(String direction, Throwable cause) {
    // A reset is how a peer's exit looks, and Peer logs that.
    if (cause instanceof SocketException || System.nanoTime() - lastLogNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    lastLogNanos = System.nanoTime();
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.warn("The peer connection {} failed: {}", direction, cause.toString());
    } else {
      LOG.error("The peer connection {} failed", direction, cause);
    }
  }
}
