package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.root.Barrier.LeaderClaim;
import dev.factd.core.wire.Sync;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Confirms the leadership of this node's groups in the messages of barrier rounds, and holds the
 * requests that wait for it. Runs on the node loop.
 */
final class LeadershipChecks {
  private static final class Group {
    final WaiterQueue waiters;
    // For each replica, the last round in which it had no higher term than the claim.
    final MajorityTracker confirmedRounds = new MajorityTracker();
    LeaderClaim claim;

    Group(LeaderClaim claim, WaiterQueue waiters) {
      this.claim = claim;
      this.waiters = waiters;
    }
  }

  private final Int2ObjectLinkedOpenHashMap<Group> groups = new Int2ObjectLinkedOpenHashMap<>();
  private final int nodeId;
  private final String timeoutMessage;
  private long discardedRound;

  LeadershipChecks(int nodeId, String timeoutMessage) {
    this.nodeId = nodeId;
    this.timeoutMessage = timeoutMessage;
  }

  void addWaiter(LeaderClaim claim, WaiterQueue.Waiter waiter) {
    Group group =
        groups.computeIfAbsent(
            claim.groupId(), _ -> new Group(claim, new WaiterQueue(timeoutMessage)));
    if (claim.term() >= group.claim.term()) {
      group.claim = claim;
    }
    group.waiters.addWaiter(waiter);
  }

  boolean hasWaiters() {
    return groups.values().stream().anyMatch(group -> !group.waiters.isEmpty());
  }

  void addRequests(Map<Integer, Sync.Builder> requests, boolean asksAllVoters) {
    for (Group group : groups.values()) {
      if (!group.waiters.isEmpty()) {
        Set<Integer> recipientIds = new TreeSet<>();
        for (List<Integer> voters : group.claim.quorum().voterSets()) {
          recipientIds.addAll(
              asksAllVoters
                  ? voters
                  : group.confirmedRounds.selectMajority(voters, requests.keySet()));
        }
        // This node's own reply also shows when the claimed term has ended.
        recipientIds.add(nodeId);
        for (int recipientId : recipientIds) {
          requests
              .computeIfAbsent(recipientId, _ -> Sync.newBuilder())
              .addGroupIds(group.claim.groupId());
        }
      }
    }
  }

  void recordReply(int senderId, Sync reply) {
    for (int index = 0; index < reply.getGroupIdsCount(); index++) {
      Group group = groups.get(reply.getGroupIds(index));
      if (group != null && reply.getTerms(index) <= group.claim.term()) {
        group.confirmedRounds.recordValue(senderId, reply.getRound());
      } else if (group != null) {
        group.confirmedRounds.recordRefusal(senderId);
      }
    }
  }

  /**
   * Takes this node's own reply. If its replica has left the claimed term, no majority will confirm
   * the claim, and the senders of the requests must find the new leader without a timeout.
   */
  void refuseEndedClaims(Sync localReply) {
    for (int index = 0; index < localReply.getGroupIdsCount(); index++) {
      Group group = groups.get(localReply.getGroupIds(index));
      long term = localReply.getTerms(index);
      if (group != null && term > group.claim.term() && term != ConsensusGroup.RECOVERING) {
        group.waiters.refuseWaiters(
            localReply.getRound(),
            String.format(
                Locale.ROOT,
                "term %d of group %d has ended",
                group.claim.term(),
                group.claim.groupId()));
      }
    }
  }

  void discardRoundsThrough(long round) {
    discardedRound = round;
  }

  void releaseWaiters(long completedRound) {
    for (Group group : groups.values()) {
      if (!group.waiters.isEmpty()) {
        long confirmedRound = group.confirmedRounds.findMajorityValue(group.claim.quorum());
        if (confirmedRound > discardedRound) {
          group.waiters.releaseWaiters(Math.min(completedRound, confirmedRound));
        }
      }
    }
  }

  void expireWaiters(long cutoffNanos) {
    groups.values().forEach(group -> group.waiters.expireWaiters(cutoffNanos));
  }
}
