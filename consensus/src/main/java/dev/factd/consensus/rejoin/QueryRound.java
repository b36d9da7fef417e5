package dev.factd.consensus.rejoin;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** One pass of position queries by a restarted replica, and the test for enough replies. */
final class QueryRound {
  private final int nodeId;
  private final PositionQuery query;
  private final long fenceCount;
  private final Map<Integer, PositionReply> replies = new HashMap<>();

  QueryRound(int nodeId, PositionQuery query, long fenceCount) {
    this.fenceCount = fenceCount;
    this.nodeId = nodeId;
    this.query = query;
  }

  /** Returns {@link Rejoin.Host#getFenceCount} at the start of the round. */
  long getFenceCount() {
    return fenceCount;
  }

  PositionQuery getQuery() {
    return query;
  }

  Map<Integer, PositionReply> getReplies() {
    return replies;
  }

  /** Returns the other nodes among {@code nodeIds} that have not replied. */
  Set<Integer> listSilentNodes(Collection<Integer> nodeIds) {
    Set<Integer> silentNodes = new TreeSet<>(nodeIds);
    silentNodes.remove(nodeId);
    silentNodes.removeAll(replies.keySet());
    return silentNodes;
  }

  /**
   * Returns whether a majority of {@code voters} matches: this replica if {@code isSelfMatching},
   * and each other voter if its reply passes {@code replyFilter}.
   */
  boolean hasMatchingMajority(
      List<Integer> voters, boolean isSelfMatching, Predicate<PositionReply> replyFilter) {
    long matchCount =
        voters.stream()
            .filter(
                id ->
                    id == nodeId
                        ? isSelfMatching
                        : replies.containsKey(id) && replyFilter.test(replies.get(id)))
            .count();
    return matchCount > voters.size() / 2;
  }

  /**
   * Returns the other nodes that {@code newest} has removed, if that may be uncommitted or the log
   * of a restored voter lacks it.
   */
  Set<Integer> listOutgoingVoters(ReplicaState newest) {
    Set<Integer> voters = newest.membership().listAllVoters();
    Set<Integer> outgoingVoters = new TreeSet<>(newest.earlierVoters());
    for (PositionReply reply : replies.values()) {
      if (reply.state().lastEntry().equals(newest.lastEntry())) {
        // The sender has the same log, and may have applied more of it.
        outgoingVoters.retainAll(reply.state().earlierVoters());
      }
    }
    replies.forEach(
        (senderId, reply) -> {
          if (voters.contains(senderId) && reply.isRestored()) {
            outgoingVoters.addAll(reply.state().membership().listAllVoters());
          }
        });
    outgoingVoters.removeAll(voters);
    outgoingVoters.remove(nodeId);
    return outgoingVoters;
  }

  boolean hasNonEmptyReply(int senderId) {
    PositionReply reply = replies.get(senderId);
    return reply != null && !reply.isEmpty();
  }

  boolean hasRestoredReply(int senderId) {
    PositionReply reply = replies.get(senderId);
    return reply != null && reply.isRestored();
  }

  boolean hasUnadmittedReply(int senderId) {
    PositionReply reply = replies.get(senderId);
    return reply != null && reply.awaitsAdmission();
  }

  /** Returns whether each change of {@code membership} needs a voter that is restored. */
  boolean hasRestoredVoterInEveryMajority(Membership membership) {
    return membership.listVoterSets().stream()
        .allMatch(
            voters -> 2 * voters.stream().filter(this::hasRestoredReply).count() >= voters.size());
  }

  /** Returns whether the replies suffice, provided that their senders fence {@code fencedNodes}. */
  boolean isSufficient(Membership membership, Set<Integer> fencedNodes) {
    return membership.listVoterSets().stream()
        .allMatch(voters -> isSufficientForVoters(voters, fencedNodes));
  }

  private boolean isSufficientForVoters(List<Integer> voters, Set<Integer> fencedNodes) {
    Set<Integer> silentVoters = listSilentNodes(voters);
    if (silentVoters.isEmpty()) {
      return true;
    }
    // A replica that is not restored may have lost the same entries, so its reply proves nothing.
    long restoredCount = voters.stream().filter(this::hasRestoredReply).count();
    int majority = voters.size() / 2 + 1;
    if (!voters.contains(nodeId)) {
      return restoredCount >= majority;
    }
    // Each majority with this replica has (majority - 1) of the (size - 1) other voters.
    return restoredCount > voters.size() - majority && fencedNodes.containsAll(silentVoters);
  }
}
