package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects the members that answer a leader's probes, but never get the entries that follow, as on a
 * path that drops large packets. A slow link or disk causes no loss, because {@link GroupChannel}
 * gives entries no fixed timeout. Thread-safe.
 */
public final class EntryLosses {
  /** The transport tries a relay after two failed connections, so the third loss includes that. */
  static final int MIN_LOSS_COUNT = 3;

  /**
   * @param count the consecutive attempts whose entries were lost
   * @param isProbed whether a probe has been answered since the last loss. One broken connection
   *     fails all pipelined requests, and counts once.
   */
  private record Losses(int count, boolean isProbed) {}

  private final Map<Integer, Losses> lossesByNode = new ConcurrentHashMap<>();

  /** {@code response} is null if the call has failed. */
  void recordResponse(int nodeId, AppendEntriesRequest request, @Nullable Object response) {
    if (request.getEntriesCount() == 0) {
      if (GroupChannel.isBulk(request) && response instanceof AppendEntriesResponse) {
        lossesByNode.computeIfPresent(nodeId, (_, losses) -> new Losses(losses.count, true));
      }
    } else if (isLost(response)) {
      lossesByNode.merge(
          nodeId,
          new Losses(1, false),
          (losses, _) -> losses.isProbed ? new Losses(losses.count + 1, false) : losses);
    } else if (response instanceof AppendEntriesResponse append && append.getSuccess()) {
      lossesByNode.remove(nodeId);
    }
  }

  /** Returns the members for which {@link #MIN_LOSS_COUNT} consecutive attempts were lost. */
  public Set<Integer> listAffectedIds() {
    return lossesByNode.entrySet().stream()
        .filter(entry -> entry.getValue().count >= MIN_LOSS_COUNT)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Call it while the replica does not lead. */
  public void clear() {
    lossesByNode.clear();
  }

  private static boolean isLost(@Nullable Object response) {
    return response == null
        || (response instanceof ErrorResponse error
            && error.getErrorCode() == RaftError.ETIMEDOUT.getNumber());
  }
}
