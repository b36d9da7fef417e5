package dev.factd.client;

import com.google.common.base.Throwables;
import com.google.common.collect.MapMaker;
import dev.factd.protocol.WriteResponse;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The publishers of one client, or of the JVM. Thread-safe. */
final class PublisherSet {
  /** An unfinished value keeps its publisher reachable. */
  private final Set<Publisher> publishers =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  void addPublisher(Publisher publisher) {
    publishers.add(publisher);
  }

  /** Whether any publisher has given {@code write} its value after {@code nanos}. */
  boolean hasPublishedAfter(CompletableFuture<WriteResponse> write, long nanos) {
    return publishers.stream().anyMatch(publisher -> publisher.hasPublishedAfter(write, nanos));
  }

  /** Flushes every publisher, and then throws as one flush of all their values would. */
  void flushAll() {
    Throwable failure = null;
    for (Publisher publisher : publishers) {
      try {
        publisher.flushIfNeeded();
      } catch (FactdException e) {
        failure = Publisher.selectFailure(failure, e);
      }
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }
}
