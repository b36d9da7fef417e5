package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.factd.raft.rpc.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** The term and the vote, in one checksummed file. SOFAJRaft writes under its node's lock. */
public final class TermStorage implements RaftMetaStorage {
  private static final int NO_VOTE = -1;

  private final Disk disk;
  private final Path file;
  private volatile long term;
  private PeerId votedFor = PeerId.emptyPeer();
  private Predicate<PeerId> mayVoteFor = _ -> true;

  TermStorage(Disk disk, Path file) throws IOException {
    this.disk = disk;
    this.file = file;
    if (Files.exists(file)) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      ByteBuffer body = FileFormat.TERM.readBlock(file, content);
      // The last sync of the file may have failed; see Disk.rewriteRange.
      disk.writeSectorFile(file, content);
      term = body.getLong();
      int nodeId = body.getInt();
      votedFor = nodeId == NO_VOTE ? PeerId.emptyPeer() : Peers.toPeerId(nodeId);
    }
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
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(term, candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
    term = newTerm;
    votedFor = candidate;
    ByteBuffer content = FileFormat.TERM.allocateBuffer(Long.BYTES + 2 * Integer.BYTES);
    content
        .putLong(newTerm)
        .putInt(candidate.isEmpty() ? NO_VOTE : Peers.toNodeId(candidate.getEndpoint()));
    return disk.runOrReport(
            () -> disk.writeSectorFile(file, FileFormat.appendChecksum(content).flip()))
        && mayVoteFor.test(candidate);
  }
}
