package dev.factd.raft.jraft;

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
    LogId candidateEntry = getLastEntry(request);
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

  static LogId getLastEntry(RequestVoteRequest request) {
    return new LogId(request.getLastLogIndex(), request.getLastLogTerm());
  }

  /** Returns null if {@code node} is a voter, or has applied its removal, or never was one. */
  private static @Nullable LogId findLastEntryAsVoter(RaftNode node) {
    if (node.readConfiguration().contains(node.getServerId())) {
      return null;
    }
    return node.listEarlierConfigurations().stream()
        .filter(configuration -> configuration.contains(node.getServerId()))
        .map(ConfigurationEntry::getId)
        .findFirst()
        .orElse(null);
  }
}
