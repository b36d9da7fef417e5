package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactStore;
import dev.factd.core.shard.ShardReplica;
import dev.factd.protocol.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs an empty revision after writes to the shards. A client's position covers only the root log,
 * so it reveals a rollback of such a write only through a later revision. Runs on the node loop.
 * See journal/undetected-recoveries.md.
 */
final class ShardWriteMarker {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long NO_REVISION = -1;

  private final Member member;
  private final Supplier<CompletableFuture<?>> emptyWriter;
  private boolean isWriting;

  // Shared by the callers that have arrived since the running write started.
  private @Nullable CompletableFuture<Void> nextWrite;

  // The shard loops write both.
  private final Map<Integer, Long> versionsByShard = new ConcurrentHashMap<>();
  private volatile long revisionAfterCommits = NO_REVISION;

  ShardWriteMarker(Member member, Supplier<CompletableFuture<?>> emptyWriter) {
    this.member = member;
    this.emptyWriter = emptyWriter;
  }

  /**
   * Completes with {@code response} once a revision is stable that was appended after this call.
   * Any thread may call it.
   */
  <T> CompletableFuture<T> markWrite(T response) {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> queueWrite(), member.loop)
        .thenApply(_ -> response);
  }

  private CompletableFuture<Void> queueWrite() {
    if (nextWrite == null) {
      nextWrite = new CompletableFuture<>();
    }
    CompletableFuture<Void> queued = nextWrite;
    startNextWrite();
    return queued;
  }

  private void startNextWrite() {
    CompletableFuture<Void> write = nextWrite;
    if (isWriting || write == null) {
      return;
    }
    isWriting = true;
    nextWrite = null;
    var _ =
        emptyWriter
            .get()
            .whenCompleteAsync(
                (_, error) -> {
                  isWriting = false;
                  if (error == null) {
                    write.complete(null);
                  } else {
                    write.completeExceptionally(
                        new RequestException(
                            ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN,
                            "no root leader confirmed the change in time"));
                  }
                  startNextWrite();
                },
                member.loop);
  }

  /** Repeats itself. It logs nothing while other revisions follow the local leaders' commits. */
  void checkCommits() {
    if (revisionAfterCommits == member.getEvidence().getRevision() && !isWriting) {
      var _ = queueWrite();
    }
    for (ShardReplica replica : member.shards.getReplicas()) {
      replica.runAsLeader(_ -> observeLeader(replica));
    }
    member.loop.schedule(CHECK_INTERVAL_NANOS, this::checkCommits);
  }

  private void observeLeader(ShardReplica replica) {
    FactStore store = replica.getStore();
    long version = store == null ? 0 : store.getOutbox().getLastVersion();
    Long previous = versionsByShard.put(replica.getShard(), version);
    if (version > (previous == null ? 0 : previous)) {
      revisionAfterCommits = member.getEvidence().getRevision();
    }
  }
}
