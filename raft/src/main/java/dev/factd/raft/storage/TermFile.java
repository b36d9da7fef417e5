package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** The term and the vote, in one checksummed file. One thread at a time writes. */
public final class TermFile {
  public static final int NO_VOTE = -1;

  private final Disk disk;
  private final Path file;
  private volatile long term;
  private int votedFor = NO_VOTE;

  TermFile(Disk disk, Path file) throws IOException {
    this.disk = disk;
    this.file = file;
    if (Files.exists(file)) {
      ByteBuffer content = ByteBuffer.wrap(Disk.readFile(file));
      ByteBuffer body = FileFormat.TERM.readBlock(file, content);
      // The last sync of the file may have failed; see Disk.rewriteRange.
      disk.writeSectorFile(file, content);
      term = body.getLong();
      votedFor = body.getInt();
    }
  }

  /** Any thread may call it. */
  public long getTerm() {
    return term;
  }

  public int getVotedFor() {
    return votedFor;
  }

  /** Returns whether both values are durable. */
  public boolean saveVote(long newTerm, int candidateId) {
    term = newTerm;
    votedFor = candidateId;
    ByteBuffer content = FileFormat.TERM.allocateBuffer(Long.BYTES + 2 * Integer.BYTES);
    content.putLong(newTerm).putInt(candidateId);
    return disk.runOrReport(
        () -> disk.writeSectorFile(file, FileFormat.appendChecksum(content).flip()));
  }
}
