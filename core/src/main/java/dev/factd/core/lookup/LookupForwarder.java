package dev.factd.core.lookup;

import dev.factd.core.admission.ScanPacer;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * Gets the answers that only shard leaders can give, for one connection loop. Runs on that loop,
 * apart from {@link #receiveReply}.
 */
final class LookupForwarder {
  private static final long TICK_NANOS = 10_000_000;

  private final long forwarderId;
  private final LookupHost host;
  private final EventLoop loop;
  private final LookupCounters counters;
  private final Int2ObjectMap<ShardForwarder> shards = new Int2ObjectLinkedOpenHashMap<>();
  private final CoalescedTask tickTask;
  private final ScanPacer scanPacer;
  private int shardCount;

  LookupForwarder(long forwarderId, LookupHost host, EventLoop loop, LookupCounters counters) {
    this.forwarderId = forwarderId;
    this.host = host;
    this.loop = loop;
    this.counters = counters;
    tickTask = new CoalescedTask(loop, this::tick);
    scanPacer = new ScanPacer(loop.getNanoTime());
  }

  /** If it refuses the key, the caller must send that result of {@code call}. */
  void forwardKey(int shard, String key, LookupCall call, int index, long now) {
    try {
      Requests.checkKey("key", key);
      shards
          .computeIfAbsent(shard, _ -> new ShardForwarder(forwarderId, shard, host, loop, counters))
          .addLookup(key, call, index, now);
      tickTask.scheduleRun(TICK_NANOS);
    } catch (RequestException e) {
      call.addRefusal(index, e.getDetail());
    }
  }

  void receiveReply(ShardReply reply) {
    loop.execute(() -> shards.get(reply.getShard()).receiveReply(reply));
  }

  private void tick() {
    long now = loop.getNanoTime();
    ShardMap map = host.shardMap().get();
    if (map.shardCount() != shardCount) {
      shardCount = map.shardCount();
      for (ShardForwarder shard : List.copyOf(shards.values())) {
        shard.moveLookups(
            map, (newShard, key, call, index) -> forwardKey(newShard, key, call, index, now));
      }
    }
    List<ShardForwarder> active = shards.values().stream().filter(ShardForwarder::hasKeys).toList();
    int lookupCount = active.stream().mapToInt(ShardForwarder::getLookupCount).sum();
    if (scanPacer.tryStartScan(lookupCount, now)) {
      active.forEach(shard -> shard.scanKeys(now));
    }
    if (!active.isEmpty()) {
      tickTask.scheduleRun(TICK_NANOS);
    }
  }
}
