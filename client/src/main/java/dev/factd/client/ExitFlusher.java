package dev.factd.client;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes the publishers when the JVM exits, because the SDK's threads are daemons. */
final class ExitFlusher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExitFlusher.class);

  /** An unfinished value keeps its publisher reachable. */
  private static final Set<Publisher> PUBLISHERS =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitFlusher::flushAll, "factd-exit-flush"));
    } catch (IllegalStateException e) {
      LOGGER.debug("The JVM is already exiting, so only an explicit flush sends all values", e);
    }
  }

  private ExitFlusher() {}

  static void addPublisher(Publisher publisher) {
    PUBLISHERS.add(publisher);
  }

  private static void flushAll() {
    for (Publisher publisher : PUBLISHERS) {
      try {
        if (publisher.needsFlush()) {
          publisher.flush();
        }
      } catch (FactdException e) {
        // The logging backend may be missing, or already shut down.
        System.err.println(
            "factd: the JVM exits, and published values may be lost: " + e.getMessage());
      }
    }
  }
}
