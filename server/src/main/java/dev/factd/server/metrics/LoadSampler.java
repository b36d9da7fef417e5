package dev.factd.server.metrics;

import com.google.common.collect.EvictingQueue;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.LoadSample;
import dev.factd.protocol.LookupStatistics;
import dev.factd.protocol.NodeStatus;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a node's recent load, so that the status page shows what preceded an alert. Thread-safe.
 */
public final class LoadSampler {
  private static final long INTERVAL_MILLIS = 5_000;
  private static final int SAMPLE_COUNT = 360;

  private final EvictingQueue<LoadSample> samples = EvictingQueue.create(SAMPLE_COUNT);
  private LookupStatistics previous = LookupStatistics.getDefaultInstance();
  private long previousTimeMillis;

  /** All nodes sample at the same wall-clock times, so that their samples can be added up. */
  public void startSampling(NodeApi node, ScheduledExecutorService executor) {
    var _ =
        executor.scheduleAtFixedRate(
            () -> {
              var _ =
                  node.getStatus()
                      .thenAccept(status -> addSample(status, System.currentTimeMillis()));
            },
            INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS,
            INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  public synchronized List<LoadSample> getSamples() {
    return List.copyOf(samples);
  }

  private synchronized void addSample(NodeStatus status, long nowMillis) {
    long timeMillis = (nowMillis + INTERVAL_MILLIS / 2) / INTERVAL_MILLIS * INTERVAL_MILLIS;
    // After a pause, the executor runs all missed samples at once.
    if (timeMillis == previousTimeMillis) {
      return;
    }
    LookupStatistics lookups = status.getLookups();
    samples.add(
        LoadSample.newBuilder()
            .setTimeMs(timeMillis)
            .setLookupCount(countLookups(lookups) - countLookups(previous))
            .setValidLookupCount(lookups.getValidCount() - previous.getValidCount())
            .setStaleCount(
                status.getShardsList().stream()
                    .mapToLong(shard -> shard.getLeader().getStaleCount())
                    .sum())
            .build());
    previous = lookups;
    previousTimeMillis = timeMillis;
  }

  private static long countLookups(LookupStatistics lookups) {
    return lookups.getValidCount()
        + lookups.getStaleCount()
        + lookups.getFailedCount()
        + lookups.getNotFoundCount()
        + lookups.getRefusedCount();
  }
}
