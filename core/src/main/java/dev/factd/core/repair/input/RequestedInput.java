package dev.factd.core.repair.input;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.InputRef;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.SegmentCursor;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An input fact that this leader has requested from that fact's leader, for any number of tasks.
 */
public final class RequestedInput {
  final InputRef ref;
  int shard;

  // Each runs once, at the next change of the status. Most inputs have one listener, and no set.
  private @Nullable Runnable firstListener;
  private @Nullable Set<Runnable> laterListeners;

  InputStatus status = InputStatus.INPUT_STATUS_UNKNOWN;
  @Nullable String failure;
  long indirectUndefinedHash;
  Closure reads = Closure.EMPTY;
  boolean areReadsIncomplete;
  long fingerprint = InputFingerprints.PENDING;
  long causeRevision;
  long originRevision;
  long minCauseRevision;

  /** The first closure segment that has not arrived, after a part of them has. */
  @Nullable SegmentCursor nextPart;

  /**
   * Whether the memory for the next part is admitted, and whether an admission is being retried.
   */
  boolean isPartAdmitted;

  boolean isWaitingForMemory;

  /** The number of the input's last update among those of all inputs, or 0. */
  long updateNumber;

  int userCount;
  int awaitedUserCount;
  int readLevel;
  boolean needsStatus;
  boolean wasRetained;

  /** What the input's leader was last told. */
  boolean isAwaited;

  RequestedInput(InputRef ref, int shard) {
    this.ref = ref;
    this.shard = shard;
  }

  void addListener(Runnable listener) {
    if (firstListener == null && laterListeners == null) {
      firstListener = listener;
    } else if (!listener.equals(firstListener)) {
      if (laterListeners == null) {
        laterListeners = new LinkedHashSet<>();
      }
      laterListeners.add(listener);
    }
  }

  void removeListener(Runnable listener) {
    if (listener.equals(firstListener)) {
      firstListener = null;
    } else if (laterListeners != null) {
      laterListeners.remove(listener);
    }
  }

  void notifyListeners() {
    Runnable first = firstListener;
    Set<Runnable> later = laterListeners;
    firstListener = null;
    laterListeners = null;
    if (first != null) {
      first.run();
    }
    if (later != null) {
      later.forEach(Runnable::run);
    }
  }

  public InputRef getRef() {
    return ref;
  }

  public int getShard() {
    return shard;
  }

  public InputStatus getStatus() {
    return status;
  }

  public @Nullable String getFailure() {
    return failure;
  }

  /** Returns the closure that a FAILED or blocked input depends on. */
  public Closure getReads() {
    return reads;
  }

  public boolean areReadsIncomplete() {
    return areReadsIncomplete;
  }

  /** Returns a revision at which the input failed or needed its undefined fact, or 0. */
  public long getCauseRevision() {
    return causeRevision;
  }

  /** Returns a revision at which the fact at the origin of the input's cause had it, or 0. */
  public long getOriginRevision() {
    return originRevision;
  }

  public long getUpdateNumber() {
    return updateNumber;
  }

  /** Returns the input's hash if it is undefined, that of an undefined fact that it needs, or 0. */
  public long getUndefinedFactHash() {
    return status == InputStatus.INPUT_STATUS_UNDEFINED ? ref.getHash() : indirectUndefinedHash;
  }

  /** Whether a commit has arrived, which ends the request. */
  public boolean isDelivered() {
    return status == InputStatus.INPUT_STATUS_VALID;
  }

  /** Whether no repair that would deliver the input is making progress. */
  public boolean isBlocked() {
    return status == InputStatus.INPUT_STATUS_FAILED
        || status == InputStatus.INPUT_STATUS_UNDEFINED
        || status == InputStatus.INPUT_STATUS_BLOCKED;
  }
}
