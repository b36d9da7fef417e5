package dev.factd.consensus.rejoin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** One pass of position queries by a restarted replica, and the test for enough replies. */
final class Survey {
  private final int nodeId;
  private final PositionQuery query;
  private final Map<Integer, PositionReply> replies = new HashMap<>();

  Survey(int nodeId, PositionQuery query) {
    this.nodeId = nodeId;
    this.query = query;
  }

  PositionQuery getQuery() {
    return query;
  }

  Map<Integer, PositionReply> getReplies() {
    return replies;
  }

  /** Returns the other voters that have not replied. */
  Set<Integer> listSilentVoters(Membership membership) {
    Set<Integer> silentVoters = new TreeSet<>(membership.listAllVoters());
    silentVoters.remove(nodeId);
    silentVoters.removeAll(replies.keySet());
    return silentVoters;
  }

  boolean hasReplyFromEmptyDisk(int senderId) {
    PositionReply reply = replies.get(senderId);
    return reply != null && reply.state().isEmpty();
  }

  boolean hasRestoredReply(int senderId) {
    PositionReply reply = replies.get(senderId);
    return reply != null && reply.isRestored();
  }

  /** Returns whether the replies suffice, provided that their senders fence {@code fencedNodes}. */
  boolean isSufficient(Membership membership, Set<Integer> fencedNodes) {
    return membership.listVoterSets().stream()
        .allMatch(voters -> isSufficientForVoters(voters, fencedNodes));
  }

  private boolean isSufficientForVoters(List<Integer> voters, Set<Integer> fencedNodes) {
    List<Integer> silentVoters =
        voters.stream().filter(voter -> voter != nodeId && !replies.containsKey(voter)).toList();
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
