package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.VoteReply;
import dev.factd.consensus.raft.RaftMessage.VoteRequest;
import dev.factd.consensus.rejoin.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks Raft's safety properties, and that no message reports a state that is not durable. */
final class SafetyChecker {
  private record Commit(Entry entry, long committerTerm) {}

  private final List<TestReplica> replicas;
  private final TreeMap<Long, Commit> commits = new TreeMap<>();
  private final Map<Long, RaftCore> leadersByTerm = new HashMap<>();

  SafetyChecker(List<TestReplica> replicas) {
    this.replicas = replicas;
  }

  /** Call it after a recovery that has lost committed entries. */
  void forgetCommits() {
    commits.clear();
  }

  void checkMessage(TestReplica sender, int receiverId, RaftMessage message) {
    TestDisk disk = sender.disk;
    boolean isDurable =
        switch (message) {
          case VoteRequest request ->
              request.isPreVote() || hasVote(disk, request.term(), sender.nodeId);
          case VoteReply reply when reply.isGranted() ->
              reply.isPreVote() || hasVote(disk, reply.term(), receiverId);
          case AppendReply reply when reply.isAccepted() ->
              disk.term >= reply.term() && disk.hasEntry(reply.position());
          default -> disk.term >= message.term();
        };
    if (!isDurable) {
      throw new AssertionError("node " + sender.nodeId + " sends " + message + " before the sync");
    }
  }

  private static boolean hasVote(TestDisk disk, long term, int candidateId) {
    return disk.term > term || (disk.term == term && disk.votedFor == candidateId);
  }

  void checkCommit(TestReplica replica, Entry entry) {
    Commit earlier = commits.putIfAbsent(entry.index(), new Commit(entry, replica.core.getTerm()));
    if (earlier != null) {
      assertThat(entry).as("entry that node %s applies", replica.nodeId).isSameAs(earlier.entry);
    }
  }

  /** Checks a leader's decision to commit {@code position} under {@code membership}. */
  void checkMajority(LogPosition position, Membership membership) {
    assertThat(membership.hasMajority(id -> replicas.get(id).disk.hasEntry(position)))
        .as("a majority has stored %s", position)
        .isTrue();
  }

  void checkLeader(TestReplica replica) {
    RaftCore core = replica.core;
    if (!core.isLeader()) {
      return;
    }
    RaftCore earlier = leadersByTerm.putIfAbsent(core.getTerm(), core);
    if (earlier != null && !earlier.equals(core)) {
      throw new AssertionError("term " + core.getTerm() + " has two leaders");
    }
    if (earlier == null) {
      assertThat(commits.values())
          .as("commits that the leader of term %s must have", core.getTerm())
          .allMatch(
              commit ->
                  commit.committerTerm >= core.getTerm()
                      || replica.disk.hasEntry(commit.entry.getPosition()));
    }
  }
}
