package dev.factd.raft.jraft;

import static dev.factd.raft.jraft.PrivateMembers.findField;
import static dev.factd.raft.jraft.PrivateMembers.findNestedClass;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.util.ThreadId;
import java.lang.invoke.VarHandle;
import java.util.Collection;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Limits the unanswered requests to each follower by their bytes. SOFAJRaft limits only their
 * number, which allows too few small requests for a long link, and too many large ones for a small
 * heap. See journal/bugs/catch-up-of-large-values-exhausts-heap.md. Thread-safe.
 */
public final class ByteLimitedRaftOptions extends RaftOptions {
  private static final VarHandle LOCK = findField(ThreadId.class, "lock");
  private static final VarHandle CALLS = findField(Replicator.class, "inflights");
  private static final VarHandle RESPONSES = findField(Replicator.class, "pendingResponses");
  private static final Class<?> CALL_CLASS = findNestedClass(Replicator.class, "Inflight");
  private static final VarHandle CALL_BYTES = findField(CALL_CLASS, "size");
  private static final VarHandle CALL_START_INDEX = findField(CALL_CLASS, "startIndex");

  // The range of the unanswered bytes on a large heap, whose requests have 1 to 2 MiB.
  private static final long MIN_WINDOW_BYTES = 9 << 20;
  private static final long MAX_WINDOW_BYTES = 16 << 20;

  private final RaftNode node;
  private final LongSupplier maxCommittedBytes;
  private final boolean needsCurrentFollowers;

  /**
   * @param maxCommittedBytes limits the requests whose entries are committed. The state machine
   *     limits the uncommitted entries.
   * @param needsCurrentFollowers whether the configured number of requests may have any size
   */
  public ByteLimitedRaftOptions(
      RaftNode node, LongSupplier maxCommittedBytes, boolean needsCurrentFollowers) {
    this.node = node;
    this.maxCommittedBytes = maxCommittedBytes;
    this.needsCurrentFollowers = needsCurrentFollowers;
  }

  /**
   * A replicator calls this under its lock. It sends nothing while it has more calls than the
   * result, and restarts its pipeline if it has more unprocessed responses. It sends without asking
   * if it has no call.
   */
  @Override
  public int getMaxReplicatorInflightMsgs() {
    int configuredCount = super.getMaxReplicatorInflightMsgs();
    for (ThreadId id : node.listReplicators()) {
      if (((ReentrantLock) LOCK.get(id)).isHeldByCurrentThread()
          && id.getData() instanceof Replicator replicator) {
        Collection<?> calls = (Collection<?>) CALLS.get(replicator);
        return hasRoom(calls, configuredCount)
            ? Math.max(configuredCount, calls.size())
            : Math.min(configuredCount, ((Collection<?>) RESPONSES.get(replicator)).size());
      }
    }
    return configuredCount;
  }

  private boolean hasRoom(Collection<?> calls, int configuredCount) {
    if (needsCurrentFollowers && calls.size() <= configuredCount) {
      return true;
    }
    long commitIndex = node.getCommitIndex();
    long totalBytes = 0;
    long committedBytes = 0;
    // The limit of these makes small entries share requests.
    int partialRequestCount = 0;
    for (Object call : calls) {
      int byteCount = (int) CALL_BYTES.get(call);
      totalBytes += byteCount;
      committedBytes += (long) CALL_START_INDEX.get(call) <= commitIndex ? byteCount : 0;
      partialRequestCount += byteCount < getMaxBodySize() ? 1 : 0;
    }
    long limitBytes = maxCommittedBytes.getAsLong();
    return partialRequestCount <= configuredCount
        && committedBytes < limitBytes
        && totalBytes < Math.clamp(limitBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}
