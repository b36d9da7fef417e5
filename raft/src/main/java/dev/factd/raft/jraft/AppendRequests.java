package dev.factd.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Adapts a leader's request to a follower that has compacted the entries that it repeats, as it
 * does after lost acknowledgements. SOFAJRaft takes a compacted entry for a conflicting one: it
 * rejects every such request, or tries to overwrite the log if the request starts at index 1.
 */
final class AppendRequests {
  private AppendRequests() {}

  /**
   * Returns {@code request} without its entries through {@code appliedIndex}. These are committed,
   * so the follower's equal the leader's, unless a recovery has lost them. The follower then
   * rejects the result, until the snapshot of the recovery epoch replaces its state.
   *
   * @param localTerms returns the term of the follower's entry, or 0 if it is compacted
   */
  static AppendEntriesRequest skipAppliedEntries(
      AppendEntriesRequest request, long appliedIndex, LongUnaryOperator localTerms) {
    if (request.getPrevLogIndex() >= appliedIndex) {
      return request;
    }
    List<EntryMeta> entries = request.getEntriesList();
    int skipCount = Math.clamp(appliedIndex - request.getPrevLogIndex(), 0, entries.size());
    long index = request.getPrevLogIndex() + skipCount;
    long term = skipCount == 0 ? request.getPrevLogTerm() : entries.get(skipCount - 1).getTerm();
    long localTerm = localTerms.applyAsLong(index);
    AppendEntriesRequest.Builder result = request.toBuilder().clearEntries();
    if (localTerm == 0 && skipCount == entries.size()) {
      // Every log matches at index 0.
      return result.setPrevLogIndex(0).setPrevLogTerm(0).clearData().build();
    }

    long skippedBytes = entries.stream().limit(skipCount).mapToLong(EntryMeta::getDataLen).sum();
    return result
        .setPrevLogIndex(index)
        .setPrevLogTerm(term)
        .addAllEntries(entries.subList(skipCount, entries.size()))
        .setData(request.getData().substring(Math.toIntExact(skippedBytes)))
        .build();
  }
}
