package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.factd.consensus.LogPosition;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** How much of a leader's log each other member has confirmed in its responses. Thread-safe. */
public final class FollowerPositions {
  /** Under load, the commit index is always ahead of all but the fastest followers. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * @param confirmed the leader's term, and the last index that the member has
   * @param caughtUpUntilNanos until when the member counts as caught up with later commits
   */
  private record Progress(LogPosition confirmed, long caughtUpUntilNanos) {
    Progress mergeWith(Progress other) {
      return new Progress(
          LogPosition.max(confirmed, other.confirmed),
          caughtUpUntilNanos + Math.max(0, other.caughtUpUntilNanos - caughtUpUntilNanos));
    }
  }

  public final EntryLosses losses = new EntryLosses();

  private final Map<Integer, Progress> progressByNode = new ConcurrentHashMap<>();

  /** Returns a callback that records the response to {@code request}, and passes it on. */
  InvokeCallback recordResponse(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    LogPosition end =
        new LogPosition(request.getTerm(), request.getPrevLogIndex() + request.getEntriesCount());
    long lagNanos = end.index() >= request.getCommittedIndex() ? MAX_LAG_NANOS : 0;
    return (result, error) -> {
      if (result instanceof AppendEntriesResponse response && response.getSuccess()) {
        progressByNode.merge(
            nodeId, new Progress(end, System.nanoTime() + lagNanos), Progress::mergeWith);
      } else {
        // The member may have restarted with another disk.
        progressByNode.remove(nodeId);
      }
      losses.recordResponse(nodeId, request, result);
      callback.complete(result, error);
    };
  }

  /**
   * Returns whether a member has {@code requiredEntry} of the current term, and has or has just had
   * every committed entry.
   */
  public boolean isCaughtUp(int nodeId, LogPosition requiredEntry, long commitIndex) {
    Progress progress = progressByNode.get(nodeId);
    return progress != null
        && progress.confirmed.isAtLeast(requiredEntry)
        && (progress.confirmed.index() >= commitIndex
            || progress.caughtUpUntilNanos - System.nanoTime() > 0);
  }
}
