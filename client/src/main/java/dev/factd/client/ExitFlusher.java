package dev.factd.client;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes the publishers when the JVM exits, because the SDK's threads are daemons. */
final class ExitFlusher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExitFlusher.class);

  private static final PublisherSet PUBLISHERS = new PublisherSet();

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitFlusher::flushAll, "factd-exit-flush"));
    } catch (IllegalStateException e) {
      LOGGER.debug("The JVM is already exiting, so only an explicit flush sends all values", e);
    }
  }

  private ExitFlusher() {}

  static void addPublisher(Publisher publisher) {
    PUBLISHERS.addPublisher(publisher);
  }

  private static void flushAll() {
    try {
      PUBLISHERS.flushAll();
    } catch (FactdException e) {
      // The logging backend may be missing, or already shut down.
      System.err.println(
          "factd: the JVM exits, and published values may be lost: " + e.getMessage());
    }
  }
}
