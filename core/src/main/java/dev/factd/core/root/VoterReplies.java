package dev.factd.core.root;

import dev.factd.core.wire.Sync;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes the highest revision among a majority of the root voters. That majority intersects the one
 * that made a revision stable. A relay replies with the result of such a round. Runs on the node
 * loop.
 */
final class VoterReplies {
  /** {@code revision} covers every revision that was stable when {@code round} started. */
  record Target(long round, long revision) {}

  private final EvidenceFeed feed;
  private final EvidenceTable table;
  private final MajorityTracker repliedRounds = new MajorityTracker();
  private final Int2LongOpenHashMap repliedRevisions = new Int2LongOpenHashMap();

  private Target relayedTarget = new Target(0, 0);

  VoterReplies(EvidenceFeed feed, EvidenceTable table) {
    this.feed = feed;
    this.table = table;
  }

  void addRequests(
      Map<Integer, Sync.Builder> requests, boolean asksAllVoters, boolean isSubscription) {
    List<Integer> voters = feed.getVoters();
    for (int voter :
        asksAllVoters ? voters : repliedRounds.selectMajority(voters, requests.keySet())) {
      requests.computeIfAbsent(voter, _ -> Sync.newBuilder()).setIsSubscription(isSubscription);
    }
  }

  void recordReply(int senderId, Sync reply) {
    // An epoch enters the table before it is stable. While the voters change, a majority of them
    // may not even have its term.
    if (reply.getReceivedRevision() < table.getRecoveryEpoch()) {
      repliedRounds.recordRefusal(senderId);
      return;
    }
    if (reply.getIsRelayed() && reply.getRound() > relayedTarget.round) {
      relayedTarget = new Target(reply.getRound(), reply.getStableRevision());
    }
    if (reply.getIsCaughtUp()) {
      repliedRounds.recordValue(senderId, reply.getRound());
      repliedRevisions.mergeLong(senderId, reply.getReceivedRevision(), Math::max);
    } else {
      repliedRounds.recordRefusal(senderId);
    }
  }

  Target findTarget() {
    List<Integer> voters = feed.getVoters();
    long round = repliedRounds.findMajorityValue(voters);
    if (round <= relayedTarget.round) {
      return relayedTarget;
    }
    long revision = 0;
    for (int voter : voters) {
      if (repliedRounds.getValue(voter) >= round) {
        revision = Math.max(revision, repliedRevisions.get(voter));
      }
    }
    return new Target(round, revision);
  }
}
