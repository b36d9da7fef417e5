package dev.factd.core.fact;

import com.google.common.collect.Sets;
import dev.factd.consensus.StateMachine;
import dev.factd.core.root.EvidenceTable;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Set;

/** What {@link FactStore#captureBackup} wrote, loaded outside a node. One thread uses it. */
public final class ShardBackup {
  private final FactStore store;
  private final LongSet visitedSegmentIds = new LongOpenHashSet();

  public ShardBackup(InputStream input) throws IOException {
    store = FactStore.readSnapshot(input, new EvidenceTable(), new DiscardingNoticeLog());
  }

  public long getSweptRevision() {
    return store.getSweptRevision();
  }

  public SplitState getSplitState() {
    return store.getSplitState();
  }

  public long getLastVersion() {
    return store.getOutbox().getLastVersion();
  }

  public Set<String> getSubscriptionNames() {
    Outbox outbox = store.getOutbox();
    return Sets.filter(
        Sets.union(outbox.getSubscriptions().keySet(), outbox.getUnsynchronizedNames()),
        name -> !Outbox.isTemporary(name));
  }

  public LongList collectHashes() {
    return store.getTable().collectAll();
  }

  /** {@code hash} must be among {@link #collectHashes}. */
  public FactRecord getFact(long hash) {
    return Objects.requireNonNull(store.get(hash));
  }

  /** Whether the closure refers to a missing segment that no earlier call has reported. */
  public boolean hasMissingSegment(Closure closure) {
    return !store.getSegments().visitSegments(closure, visitedSegmentIds::add, (_, _) -> {});
  }

  /**
   * Turns this backup into the first state of a restored shard.
   *
   * @param baseVersion the next commit gets this version plus 1
   * @param staleHashes facts, of any shard, whose functions must run again
   * @param subscriptionNames the subscriptions that must resynchronize
   */
  public void prepareRestore(long baseVersion, LongSet staleHashes, Set<String> subscriptionNames) {
    store.getOutbox().resetForRestore(baseVersion, subscriptionNames);
    store.resetTermOffset(baseVersion);
    staleHashes.forEach(store::markStale);
  }

  public StateMachine.Snapshot captureSnapshot() {
    return store.captureSnapshot();
  }
}
