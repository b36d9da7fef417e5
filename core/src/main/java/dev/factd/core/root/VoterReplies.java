package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Quorum;
import dev.factd.core.wire.Sync;
import dev.factd.core.wire.VoterSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Derives a round's revision from the replies of the root voters. Each reply names its sender's
 * {@link ConsensusGroup#getQuorum quorum}. A round needs senders that reach this node's quorum and
 * each other's, because any one of them may lack a change of voters. They then include a node that
 * has received every stable revision; see journal/barrier-quorum.md. A relay replies with the
 * result of such a round. Runs on the node loop.
 */
final class VoterReplies {
  /** {@code revision} covers every revision that was stable when {@code round} started. */
  record Target(long round, long revision) {}

  private record Reply(long receivedRevision, Quorum quorum) {}

  private final EvidenceFeed feed;
  private final EvidenceTable table;
  private final MajorityTracker repliedRounds = new MajorityTracker();

  /** By sender, the reply to its round in {@code repliedRounds}. */
  private final Int2ObjectLinkedOpenHashMap<Reply> replies = new Int2ObjectLinkedOpenHashMap<>();

  private final IntArrayList countedIds = new IntArrayList();
  private Quorum localQuorum = Quorum.UNKNOWN;
  private Target target = new Target(0, 0);

  VoterReplies(EvidenceFeed feed, EvidenceTable table) {
    this.feed = feed;
    this.table = table;
  }

  /** Call it at the start of each round. */
  void setLocalQuorum(Quorum quorum) {
    localQuorum = quorum;
  }

  /** Adds requests for the voters of this node's quorum, and of their quorums in turn. */
  void addRequests(
      Map<Integer, Sync.Builder> requests, boolean asksAllVoters, boolean isSubscription) {
    // A node that knows no quorum yet still gets entries with the replies.
    List<List<Integer>> voterSets =
        new ArrayList<>(
            localQuorum.equals(Quorum.UNKNOWN)
                ? List.of(feed.getVoters())
                : localQuorum.voterSets());
    for (int index = 0; index < voterSets.size(); index++) {
      List<Integer> voters = voterSets.get(index);
      for (int voter :
          asksAllVoters ? voters : repliedRounds.selectMajority(voters, requests.keySet())) {
        requests.computeIfAbsent(voter, _ -> Sync.newBuilder()).setIsSubscription(isSubscription);
        for (List<Integer> reportedVoters : getQuorum(voter).voterSets()) {
          if (!voterSets.contains(reportedVoters)) {
            voterSets.add(reportedVoters);
          }
        }
      }
    }
  }

  void recordReply(int senderId, Sync reply) {
    // An epoch enters the table before it is stable. While the voters change, a majority of them
    // may not even have its term.
    if (reply.getReceivedRevision() < table.getRecoveryEpoch()) {
      repliedRounds.recordRefusal(senderId);
      return;
    }
    if (reply.getIsRelayed() && reply.getRound() > target.round) {
      target = new Target(reply.getRound(), reply.getStableRevision());
    }
    if (!reply.getIsCaughtUp() || reply.getVoterSetsCount() == 0) {
      repliedRounds.recordRefusal(senderId);
    } else if (reply.getRound() > repliedRounds.getValue(senderId)) {
      repliedRounds.recordValue(senderId, reply.getRound());
      Quorum quorum =
          new Quorum(reply.getVoterSetsList().stream().map(VoterSet::getNodeIdsList).toList());
      replies.put(senderId, new Reply(reply.getReceivedRevision(), quorum));
      // A reply also counts for the earlier rounds, which other senders may have answered.
      replies.keySet().forEach((int id) -> tryCompleteRound(repliedRounds.getValue(id)));
    }
  }

  /** Returns the newest round that has enough replies. */
  Target getTarget() {
    return target;
  }

  private void tryCompleteRound(long round) {
    if (round <= target.round) {
      return;
    }
    countedIds.clear();
    countedIds.addAll(replies.keySet());
    countedIds.removeIf((int id) -> repliedRounds.getValue(id) < round);
    // Each removal can leave another sender without its quorum.
    for (int index = 0; index < countedIds.size(); ) {
      if (getQuorum(countedIds.getInt(index)).isReachedBy(countedIds::contains)) {
        index++;
      } else {
        countedIds.removeInt(index);
        index = 0;
      }
    }
    if (localQuorum.isReachedBy(countedIds::contains)) {
      target = new Target(round, findHighestVoterRevision());
    }
  }

  private long findHighestVoterRevision() {
    long revision = 0;
    for (int index = 0; index < countedIds.size(); index++) {
      int senderId = countedIds.getInt(index);
      if (localQuorum.isVoter(senderId)
          || countedIds.intStream().anyMatch(id -> getQuorum(id).isVoter(senderId))) {
        revision =
            Math.max(revision, Objects.requireNonNull(replies.get(senderId)).receivedRevision);
      }
    }
    return revision;
  }

  private Quorum getQuorum(int senderId) {
    Reply reply = replies.get(senderId);
    return reply == null ? Quorum.UNKNOWN : reply.quorum;
  }
}
