package dev.factd.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a candidate's request to a voter whose log holds its own removal. That voter does not
 * campaign, but a candidate that is still in the joint configuration needs its vote.
 */
final class VoteRequests {
  private VoteRequests() {}

  /**
   * Makes a log that reaches the joint entry count as equal to that of {@code node}. That entry is
   * committed, and any later commit has a majority of the new voters, which the candidate needs
   * too.
   */
  static RequestVoteRequest ignoreEntriesAfterRemoval(RequestVoteRequest request, RaftNode node) {
    LogId jointEntry = findLastEntryAsVoter(node);
    LogId candidateEntry = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    LogId lastEntry = node.getLogManager().getLastLogId(false);
    if (jointEntry == null
        || candidateEntry.compareTo(jointEntry) < 0
        || candidateEntry.compareTo(lastEntry) >= 0) {
      return request;
    }
    return request.toBuilder()
        .setLastLogIndex(lastEntry.getIndex())
        .setLastLogTerm(lastEntry.getTerm())
        .build();
  }

  /** Returns null if {@code node} is a voter, or has applied its removal, or never was one. */
  private static @Nullable LogId findLastEntryAsVoter(RaftNode node) {
    ConfigurationEntry configuration = node.readConfiguration();
    if (configuration.contains(node.getServerId())) {
      return null;
    }
    while (!configuration.contains(node.getServerId())) {
      long previousIndex = configuration.getId().getIndex() - 1;
      if (previousIndex < node.getFsmCaller().getLastAppliedIndex()) {
        return null;
      }
      try {
        configuration = node.getLogManager().getConfiguration(previousIndex);
      } catch (IllegalArgumentException _) {
        // A snapshot has replaced the log meanwhile.
        return null;
      }
    }
    return configuration.getId();
  }
}
