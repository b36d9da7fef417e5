package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import java.util.List;
import java.util.stream.Stream;

/** Consecutive requests to one follower, merged into one. Each callback gets its response. */
record AppendBatch(AppendEntriesRequest request, List<InvokeCallback> callbacks) {
  long getLastIndex() {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  boolean canMerge(AppendBatch next) {
    return next.request.getEntriesCount() > 0
        && next.request.getTerm() == request.getTerm()
        && next.request.getPrevLogIndex() == getLastIndex();
  }

  AppendBatch mergeWith(AppendBatch next) {
    return new AppendBatch(
        request.toBuilder()
            .addAllEntries(next.request.getEntriesList())
            .setData(request.getData().concat(next.request.getData()))
            .setCommittedIndex(next.request.getCommittedIndex())
            .build(),
        Stream.concat(callbacks.stream(), next.callbacks.stream()).toList());
  }

  /** A commit in another term may have replaced the entries of this batch. */
  boolean canCarry(CommitNotice notice) {
    return notice.getTerm() == request.getTerm() && notice.getIndex() <= getLastIndex();
  }

  AppendBatch withCommitIndex(long index) {
    return new AppendBatch(
        request.toBuilder().setCommittedIndex(Math.max(index, request.getCommittedIndex())).build(),
        callbacks);
  }
}
