package dev.factd.consensus.replica;

import static dev.factd.consensus.replica.History.checkInvariant;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/** Hashes its entries, and checks the order of the calls that {@link StateMachine} specifies. */
final class CheckingStateMachine implements StateMachine {
  /** The term in which it leads, or 0. */
  long leaderTerm;

  boolean isCaughtUp;
  long stateHash;

  private final NodeProcess process;
  private final History history;
  private final long startIndex;
  private long appendedCount;
  private long appliedCount;

  CheckingStateMachine(NodeProcess process, History history) {
    this.process = process;
    this.history = history;
    startIndex = history.getLastIndex();
  }

  /** Appends an entry with its term and its number in that term, unless 50 are in flight. */
  void appendEntry() {
    if (leaderTerm != 0 && appendedCount - appliedCount < 50) {
      process.replica.append(
          leaderTerm,
          ByteBuffer.allocate(2 * Long.BYTES).putLong(leaderTerm).putLong(appendedCount++).array());
    }
  }

  @Override
  public void applyEntry(long logIndex, long term, byte[] payload) {
    ByteBuffer content = ByteBuffer.wrap(payload);
    checkInvariant(content.getLong() == term, "an entry has the term of its append");
    long number = content.getLong();
    if (leaderTerm != 0) {
      checkInvariant(
          term == leaderTerm && number == appliedCount++, "a leader applies all of its appends");
    }
    stateHash = (stateHash * 31 + term) * 31 + number;
    history.recordEntry(new LogPosition(term, logIndex), stateHash);
  }

  @Override
  public void onLeaderStart(long term) {
    checkInvariant(isCaughtUp && leaderTerm == 0, "a leader starts once, after it has caught up");
    history.recordLeader(term);
    leaderTerm = term;
    appendedCount = 0;
    appliedCount = 0;
  }

  @Override
  public void onLeaderStop() {
    checkInvariant(leaderTerm != 0, "only a leader stops");
    leaderTerm = 0;
  }

  @Override
  public void onMembersChange(CommittedMembers members) {
    history.recordMembers(members);
  }

  @Override
  public void onCaughtUp() {
    isCaughtUp = true;
    history.checkCatchUp(startIndex, process.replica.getAppliedIndex());
  }

  @Override
  public void startEpoch(long epoch) {
    checkInvariant(leaderTerm == 0, "no leader starts before its epoch");
    isCaughtUp = false;
    stateHash = stateHash * 31 + epoch;
  }

  @Override
  public Snapshot captureSnapshot() {
    long capturedHash = stateHash;
    return new Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        output.write(ByteBuffer.allocate(Long.BYTES).putLong(capturedHash).array());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Runnable readSnapshot(InputStream input, Executor releaser) throws IOException {
    long storedHash = new DataInputStream(input).readLong();
    return () -> stateHash = storedHash;
  }
}
