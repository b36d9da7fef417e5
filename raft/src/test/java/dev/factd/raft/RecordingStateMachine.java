package dev.factd.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.Members;
import dev.factd.consensus.SnapshotAbandonedException;
import dev.factd.consensus.StateMachine;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps every payload, and throws when a call violates the contract of {@link StateMachine}. */
final class RecordingStateMachine implements StateMachine {
  final List<Members> reportedMembers = new CopyOnWriteArrayList<>();
  final List<Long> leaderTerms = new CopyOnWriteArrayList<>();
  // This many of the next captures are abandoned.
  final AtomicInteger abandonmentCount = new AtomicInteger();
  volatile CommittedMembers lastMembers;
  volatile boolean isLeader;
  volatile boolean isCaughtUp;
  volatile int valueCountAtCatchUp;
  volatile int loadedSnapshotCount;

  volatile Runnable applyListener = () -> {};

  private final int maxValueBytes;
  private List<String> values = new ArrayList<>();
  private long lastIndex;
  private volatile boolean isCaptureOpen;

  /** Keeps the first {@code maxValueBytes} of each payload. */
  RecordingStateMachine(int maxValueBytes) {
    this.maxValueBytes = maxValueBytes;
  }

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  @Override
  public synchronized void applyEntry(long logIndex, long term, byte[] payload) {
    checkContract(logIndex > lastIndex, "indexes increase");
    lastIndex = logIndex;
    applyListener.run();
    values.add(new String(payload, 0, Math.min(payload.length, maxValueBytes), ISO_8859_1));
  }

  @Override
  public void onLeaderStart(long term) {
    checkContract(isCaughtUp && !reportedMembers.isEmpty(), "a leader has caught up");
    checkContract(!isLeader, "onLeaderStop precedes the next onLeaderStart");
    checkContract(leaderTerms.isEmpty() || term > leaderTerms.getLast(), "one start for a term");
    leaderTerms.add(term);
    isLeader = true;
  }

  @Override
  public void onLeaderStop() {
    checkContract(isLeader, "onLeaderStart precedes onLeaderStop");
    isLeader = false;
  }

  @Override
  public void onMembersChange(CommittedMembers committed) {
    lastMembers = committed;
    reportedMembers.add(committed.members());
  }

  @Override
  public void startEpoch(long epoch) {
    isCaughtUp = false;
  }

  @Override
  public void onCaughtUp() {
    checkContract(!isCaughtUp, "onCaughtUp is called once");
    valueCountAtCatchUp = getValues().size();
    isCaughtUp = true;
  }

  @Override
  public Snapshot captureSnapshot() {
    checkContract(!isCaptureOpen, "one capture is open at a time");
    isCaptureOpen = true;
    List<String> capturedValues = getValues();
    return new Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        DataOutputStream data = new DataOutputStream(output);
        if (abandonmentCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
          data.write(new byte[1 << 20]);
          throw new SnapshotAbandonedException();
        }
        data.writeInt(capturedValues.size());
        for (String value : capturedValues) {
          data.writeInt(value.length());
          data.write(value.getBytes(ISO_8859_1));
        }
      }

      @Override
      public void close() {
        isCaptureOpen = false;
      }
    };
  }

  @Override
  public Runnable readSnapshot(InputStream input, Executor releaser) throws IOException {
    DataInputStream data = new DataInputStream(input);
    List<String> loadedValues = new ArrayList<>();
    for (int remainingCount = data.readInt(); remainingCount > 0; remainingCount--) {
      loadedValues.add(new String(data.readNBytes(data.readInt()), ISO_8859_1));
    }
    checkContract(data.read() == -1, "the stream ends with the state");
    return () -> replaceValues(loadedValues);
  }

  private synchronized void replaceValues(List<String> loadedValues) {
    values = loadedValues;
    loadedSnapshotCount = loadedSnapshotCount + 1;
  }

  private static void checkContract(boolean condition, String rule) {
    if (!condition) {
      throw new AssertionError("contract violated: " + rule);
    }
  }
}
