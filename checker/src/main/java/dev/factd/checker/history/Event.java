package dev.factd.checker.history;

import java.util.List;

/**
 * One record of a history. Times are {@link System#nanoTime} values. A start or send time must be
 * taken before the request leaves, and an end or receive time after the response has arrived.
 */
public sealed interface Event {
  /** The node of a request that the SDK routed. */
  int ANY_NODE = -1;

  /** An input version that the worker does not know. */
  long UNKNOWN_VERSION = -1;

  /** The digest of a {@link Write} that deletes an existing record. Its outcome must be known. */
  long DELETED_DIGEST = Long.MIN_VALUE;

  /** The digest of a {@link Notice} that carries no value. */
  long NO_DIGEST = Long.MIN_VALUE;

  /** An event that concerns one fact. */
  sealed interface FactEvent extends Event {
    int fact();

    /** The fact's version, or 0 if the event carries none. */
    long version();
  }

  enum WriteOutcome {
    APPLIED,
    /** Definitely not applied. */
    REFUSED,
    UNKNOWN
  }

  enum Status {
    VALID,
    STALE,
    FAILED,
    NOT_FOUND,
    /** Refused, timed out or disconnected. */
    REFUSED
  }

  enum NoticeKind {
    CHANGED,
    UNCHANGED,
    DELETED,
    /** The first failure after a commit. */
    WITHDRAWN
  }

  enum AttemptOutcome {
    ACCEPTED,
    /** The token was superseded or the lease had expired. */
    REJECTED_FENCED,
    /** An input had changed, or the stored version was current. */
    REJECTED_OUTDATED,
    UNKNOWN,
    /** No commit was sent: the function threw, was parked or was cancelled. */
    ABANDONED
  }

  enum FaultKind {
    /** The worker process {@code target} was stopped throughout the window. */
    WORKER_PAUSE,
    /** The node was stopped by SIGSTOP. */
    NODE_PAUSE,
    /** Requests to the node were delayed, but it may have run. */
    NODE_SLOW,
    /** The node was not running. */
    NODE_DOWN,
    /** The node was down, and returned with an old, empty or damaged disk. */
    DISK_LOSS,
    /** Throughout the window, the node had no round trip to a majority of root voters. */
    MINORITY,
    /** Throughout the window, every root majority needed a node that could not yet catch up. */
    RECOVERY_BLOCKED
  }

  /**
   * One change of an evidence record; an atomic batch is one event for each record. Every write
   * must be recorded, including the initial load and writes that never got a response.
   *
   * @param client identifies the SDK client, whose writes to a record apply in sequence order
   * @param sequence increases in the order in which the client was called
   * @param revision 0 unless the outcome is APPLIED
   */
  record Write(
      int evidence,
      long digest,
      int client,
      long sequence,
      int node,
      long sendNanos,
      long endNanos,
      WriteOutcome outcome,
      long revision)
      implements Event {}

  /**
   * An applied write that gave {@code count} consecutive records the values of {@link
   * dev.factd.checker.Oracle#computeInitialDigest}. It stands for one {@link Write} of each. The
   * loads of a history must not overlap.
   */
  record Load(
      int firstEvidence,
      int count,
      int client,
      long sequence,
      long sendNanos,
      long endNanos,
      long revision)
      implements Event {}

  /** A successful read of an evidence record. Version and digest are 0 if it was absent. */
  record EvidenceRead(
      int evidence, int node, long startNanos, long endNanos, long version, long digest)
      implements Event {}

  /**
   * A lookup of a fact that was first defined before the lookup began.
   *
   * @param digest 0 unless the status is VALID
   * @param knownRevision the newest acknowledged revision that the process knew of at the start, or
   *     0; only needed if the writer is on another clock
   * @param knownVersion likewise, the version of the newest notice of this fact
   * @param snapshotRevision the revision that a consistent lookup returned, or 0
   */
  record Lookup(
      int fact,
      int node,
      long startNanos,
      long endNanos,
      Status status,
      long version,
      long digest,
      long knownRevision,
      long knownVersion,
      long snapshotRevision)
      implements FactEvent {
    public Lookup(
        int fact,
        int node,
        long startNanos,
        long endNanos,
        Status status,
        long version,
        long digest,
        long knownRevision,
        long knownVersion) {
      this(
          fact,
          node,
          startNanos,
          endNanos,
          status,
          version,
          digest,
          knownRevision,
          knownVersion,
          0);
    }

    public Lookup withSnapshotRevision(long revision) {
      return new Lookup(
          fact,
          node,
          startNanos,
          endNanos,
          status,
          version,
          digest,
          knownRevision,
          knownVersion,
          revision);
    }
  }

  /** A value that a function read. The version may be {@link #UNKNOWN_VERSION}. */
  record Input(boolean isFact, int id, long version, long digest) {}

  /**
   * The lease of an attempt.
   *
   * @param worker the worker process, as in {@link FaultKind#WORKER_PAUSE}
   * @param node the node that granted the lease, or {@link #ANY_NODE}
   * @param receiveNanos any time at which the worker already held the lease
   */
  record Lease(int worker, int node, long term, long counter, int timeoutMs, long receiveNanos) {}

  /**
   * One run of a fact's function.
   *
   * @param sendNanos a time before the commit was first sent, such as the function's return
   * @param version 0 unless the outcome is ACCEPTED
   * @param knownRevision as in {@link Lookup}, at {@code sendNanos}
   */
  record Attempt(
      int fact,
      Lease lease,
      List<Input> inputs,
      long digest,
      long sendNanos,
      long endNanos,
      AttemptOutcome outcome,
      long version,
      long knownRevision)
      implements FactEvent {}

  /** A durable subscription to all facts, numbered from 0 to 63, and when it was acknowledged. */
  record Subscription(int subscriber, long createdNanos) implements Event {}

  /** A delivered notice. The subscriber must flush its history before it acknowledges. */
  record Notice(
      int fact,
      int subscriber,
      long receiveNanos,
      long version,
      long revision,
      NoticeKind kind,
      long digest)
      implements FactEvent {
    public Notice(
        int fact, int subscriber, long receiveNanos, long version, long revision, NoticeKind kind) {
      this(fact, subscriber, receiveNanos, version, revision, kind, NO_DIGEST);
    }
  }

  /**
   * An acknowledged delete of a fact, and the call that then created it again. The delete must also
   * be recorded as a {@link Write} to the fact's definition. Deletions of a fact must not overlap.
   *
   * @param isRedefined whether that call was a redefinition, and not a define
   */
  record Deletion(
      int fact,
      long revision,
      long sendNanos,
      long endNanos,
      long createSendNanos,
      long createEndNanos,
      boolean isRedefined)
      implements FactEvent {
    @Override
    public long version() {
      return 0;
    }
  }

  /**
   * A fault on the node or worker process {@code target}, or on all nodes for {@link #ANY_NODE}. A
   * partition is one event for each node on the minority side.
   */
  record Fault(FaultKind kind, int target, long startNanos, long endNanos) implements Event {}

  /** The state of a fact after all writes have ended and the run has waited for convergence. */
  record FinalFact(int fact, Status status, long version, long digest) implements FactEvent {}

  /** The state of an evidence record after all writes have ended. */
  record FinalEvidence(int evidence, long version, long digest) implements Event {}
}
