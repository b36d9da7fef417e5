package dev.factd.core.lookup;

import dev.factd.core.api.EventLoop;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ReadSamples;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Tells shard leaders which facts this node's clients look up: the first keys of each interval, in
 * one message for each shard. Thread-safe.
 */
public final class ReadSampler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_SAMPLE_COUNT = 32_768;

  private final EventLoop loop;
  private final BiConsumer<Integer, PeerMessage> leaderSender;
  private Map<Integer, ReadSamples.Builder> samplesByShard = new TreeMap<>();
  private int sampleCount;
  private volatile boolean isFull;

  /** {@code leaderSender} takes a group id. */
  public ReadSampler(EventLoop loop, BiConsumer<Integer, PeerMessage> leaderSender) {
    this.loop = loop;
    this.leaderSender = leaderSender;
  }

  public void recordRead(int shard, long factHash) {
    if (!isFull) {
      addSample(shard, factHash);
    }
  }

  private synchronized void addSample(int shard, long factHash) {
    samplesByShard
        .computeIfAbsent(shard, _ -> ReadSamples.newBuilder().setShard(shard))
        .addFactHashes(factHash);
    if (++sampleCount == 1) {
      loop.schedule(INTERVAL_NANOS, this::sendSamples);
    } else if (sampleCount == MAX_SAMPLE_COUNT) {
      isFull = true;
    }
  }

  private void sendSamples() {
    takeSamples()
        .forEach(
            (shard, samples) ->
                leaderSender.accept(
                    LeaderDirectory.getGroupId(shard),
                    PeerMessage.newBuilder().setReadSamples(samples).build()));
  }

  private synchronized Map<Integer, ReadSamples.Builder> takeSamples() {
    Map<Integer, ReadSamples.Builder> taken = samplesByShard;
    samplesByShard = new TreeMap<>();
    sampleCount = 0;
    isFull = false;
    return taken;
  }
}
