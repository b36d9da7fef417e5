package dev.factd.core.shard;

import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.fact.SplitExport;
import dev.factd.core.log.TermLoop;
import dev.factd.core.wire.ShardRequest;
import dev.factd.core.wire.SplitCursor;
import dev.factd.core.wire.SplitPart;
import java.util.concurrent.TimeUnit;

/**
 * Leads a new shard until it has logged all that its parent hands off. The shard serves no request
 * meanwhile. Lives for at most one term, on the shard loop.
 */
final class ShardImporter {
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ShardReplica replica;
  private final FactStore store;
  private final long raftTerm;
  private final TermLoop loop;
  private long ordinal;

  ShardImporter(ShardReplica replica, FactStore store, long raftTerm) {
    this.replica = replica;
    this.store = store;
    this.raftTerm = raftTerm;
    this.loop = new TermLoop(replica.loop);
  }

  void start() {
    // The first cursor follows the last notice, so every appended part must have applied.
    if (ordinal > store.getLastOrdinal(raftTerm)) {
      loop.schedule(RETRY_NANOS, this::start);
      return;
    }
    requestPart(SplitExport.createFirstCursor(replica.shard, store, raftTerm));
  }

  void stop() {
    loop.stop();
  }

  private void requestPart(SplitCursor cursor) {
    Runnable retry = () -> loop.schedule(RETRY_NANOS, () -> requestPart(cursor));
    if (ordinal - store.getLastOrdinal(raftTerm) >= MAX_ENTRIES_IN_FLIGHT) {
      retry.run();
      return;
    }
    int parent = replica.host.getShardMap().getParent(replica.shard);
    var _ =
        replica
            .host
            .callShard(parent, ShardRequest.newBuilder().setSplitCursor(cursor))
            .whenComplete(
                (reply, error) ->
                    loop.execute(error == null ? () -> appendPart(reply.getSplitPart()) : retry));
  }

  private void appendPart(SplitPart part) {
    if (part.getIsCursorObsolete()) {
      start();
      return;
    }
    ShardEntry entry = new ShardEntry();
    entry.begin(raftTerm, ++ordinal);
    entry.addOperations(part.getOperations().toByteArray());
    replica.getGroup().append(raftTerm, entry.takeBytes());
    if (part.hasNext()) {
      requestPart(part.getNext());
    }
  }
}
