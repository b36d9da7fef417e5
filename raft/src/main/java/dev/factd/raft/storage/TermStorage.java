package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.factd.raft.rpc.Peers;
import java.util.function.Predicate;

/** Presents a {@link TermFile} to SOFAJRaft, which writes under its node's lock. */
public final class TermStorage implements RaftMetaStorage {
  private final TermFile file;
  private Predicate<PeerId> mayVoteFor = _ -> true;

  public TermStorage(TermFile file) {
    this.file = file;
  }

  /**
   * Makes a vote that {@code condition} rejects count as not stored, so that a candidate steps
   * down. Call it before the node starts.
   */
  public void restrictVotes(Predicate<PeerId> condition) {
    mayVoteFor = condition;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  /** Returns the stored term. Any thread may call it. */
  @Override
  public long getTerm() {
    return file.getTerm();
  }

  @Override
  public PeerId getVotedFor() {
    return file.getVotedFor() == TermFile.NO_VOTE
        ? PeerId.emptyPeer()
        : Peers.toPeerId(file.getVotedFor());
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
    return file.saveVote(
            newTerm,
            candidate.isEmpty() ? TermFile.NO_VOTE : Peers.toNodeId(candidate.getEndpoint()))
        && mayVoteFor.test(candidate);
  }
}
