package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.CommitNotice;
import dev.factd.consensus.raft.RaftMessage.ForwardOrder;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.raft.RaftMessage.HeartbeatReply;
import dev.factd.consensus.raft.RaftMessage.SnapshotOffer;
import java.util.List;
import java.util.Objects;

/**
 * Sends a leader's log to one member. No timeout repeats entries, since a slow link may still carry
 * them. An empty request, the <i>probe</i>, follows them instead, and is rejected if they were
 * lost.
 */
final class Replicator {
  private static final long LEARNER_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /** The timeouts by which a learner's acknowledgements may lag at its promotion. */
  private static final int MAX_PROMOTION_LAG_TIMEOUT_COUNT = 5;

  /** The timeouts for which a learner gets its entries directly after forwarded ones were lost. */
  private static final int FORWARDING_BACKOFF_TIMEOUT_COUNT = 2;

  /** The timeouts of silence that end a catch-up. A pause or a restart need not repeat it. */
  private static final int CATCH_UP_TIMEOUT_COUNT = 30;

  final int nodeId;
  private final RaftState state;
  private final RaftLog log;
  private final Timers timers;
  private final Leader leader;
  private final SendWindow window = new SendWindow();
  private final StallMargin stallMargin;
  private final StorageProgress progress;

  // Invariant: matchIndex < nextIndex <= log.getLastIndex() + 1.
  private long matchIndex;
  private long nextIndex;

  /** Replies to earlier requests are outdated: the member may have lost its disk since. */
  private long minSequence;

  /** Whether entries wait until the member has accepted a probe or a snapshot. */
  private boolean isProbing;

  private boolean isReading;
  private long sentCommitIndex;

  /** The value of {@link Leader#getAppendedBytes} from which a learner's batch is full. */
  private long fullBatchBytes;

  /**
   * The last entry of a learner's due batches, which a forwarder may send only after its commit.
   */
  private long dueIndex;

  /** The voter through which the entries in flight travel, or {@link RaftCore#NO_NODE}. */
  private int forwarderId = RaftCore.NO_NODE;

  private long forwardingBackoffNanos;
  private long batchDeadlineNanos;
  private long noticeDeadlineNanos;
  private long probeDeadlineNanos;
  private long catchUpDeadlineNanos;
  private long lastRequestNanos;
  private long lastHeartbeatNanos;
  private long unansweredSinceNanos = Timers.NEVER;

  /** How long the last acknowledged request has taken. */
  private long acknowledgementNanos;

  /** Assumes that the member has all entries but the last. */
  Replicator(int nodeId, RaftState state, Leader leader) {
    this.nodeId = nodeId;
    this.state = state;
    this.leader = leader;
    log = state.log;
    timers = state.timers;
    stallMargin = new StallMargin(timers);
    progress = new StorageProgress(state);
    nextIndex = log.getLastIndex();
    minSequence = leader.takeSequence();
    lastHeartbeatNanos = timers.getNanos();
  }

  long getMatchIndex() {
    return matchIndex;
  }

  boolean isResponsive() {
    return timers.getNanos() - unansweredSinceNanos < timers.getTimeoutNanos();
  }

  boolean hasExceededStepDownTimeout() {
    return !isResponsive()
        && timers.getNanos() - unansweredSinceNanos
            >= state.config.stepDownTimeoutNanos() + stallMargin.getNanos();
  }

  /** Returns whether the member stores entries promptly, and lacks at most the newest ones. */
  boolean isCaughtUp() {
    // A voter must finish a transfer within the timeout, which covers its round trip. A learner
    // need only keep up, even if it is distant or its syncs are slow.
    long marginNanos =
        state.isVoter(nodeId)
            ? 0
            : state.memberRoundTripNanos.applyAsLong(nodeId)
                + Math.min(
                    acknowledgementNanos,
                    MAX_PROMOTION_LAG_TIMEOUT_COUNT * timers.getTimeoutNanos());
    return isResponsive()
        && !state.downNodeIds.contains(nodeId)
        && state.canCarryEntries.test(nodeId)
        && !isProbing
        && matchIndex >= log.configurations.getLastIndex()
        && (nextIndex > log.getCommitIndex() || fullBatchBytes > 0)
        && timers.getNanos() - window.getOldestSentNanos()
            < timers.getTimeoutNanos() / 2 + marginNanos;
  }

  /** Returns whether the member has recently reported a log that ends before the snapshot. */
  boolean isCatchingUp() {
    return timers.getNanos() < catchUpDeadlineNanos;
  }

  /** Returns whether the member has been sent every committed entry, and probably has it. */
  boolean canForward() {
    return isResponsive()
        && !state.downNodeIds.contains(nodeId)
        && !isProbing
        && nextIndex > log.getCommitIndex();
  }

  boolean needsSnapshot() {
    return nextIndex <= log.getBaseIndex();
  }

  boolean isLosingEntries() {
    return progress.isLosingEntries();
  }

  boolean isStoringEntries() {
    return !progress.isLosingEntries() && !progress.isDiskHung();
  }

  private void recordAnswer() {
    stallMargin.recordDelay(timers.getNanos() - unansweredSinceNanos - timers.getRoundTripNanos());
    unansweredSinceNanos = Timers.NEVER;
  }

  void handleReply(AppendReply reply) {
    recordAnswer();
    if (reply.sequence() < minSequence) {
      return;
    }
    if (!reply.isAccepted()) {
      restartAfter(log.findLastPossibleMatch(reply.position()));
    } else if (log.containsPosition(reply.position())) {
      minSequence = reply.sequence();
      isProbing = false;
      if (reply.position().index() > matchIndex) {
        matchIndex = reply.position().index();
        nextIndex = Math.max(nextIndex, matchIndex + 1);
        acknowledgementNanos = Math.max(0, timers.getNanos() - window.getOldestSentNanos());
        window.releaseThrough(matchIndex);
        progress.recordAcknowledgement();
        postponeProbe();
      }
    }
  }

  void handleReply(HeartbeatReply reply) {
    recordAnswer();
    progress.recordHeartbeatReply(
        state.canCarryEntries.test(nodeId),
        reply.lastEntry().index() > matchIndex && log.containsPosition(reply.lastEntry()));
    SnapshotInfo snapshot = log.getSnapshot();
    if (snapshot != null && reply.lastEntry().index() < snapshot.position().index()) {
      catchUpDeadlineNanos = timers.getNanos() + CATCH_UP_TIMEOUT_COUNT * timers.getTimeoutNanos();
    }
    // The member's log has gone back, or this reply is late. A probe tells which.
    if (!isProbing
        && matchIndex == nextIndex - 1
        && (reply.lastEntry().index() < matchIndex || !log.containsPosition(reply.lastEntry()))) {
      sendProbe();
    }
  }

  void onConnectionReset() {
    if (!isProbing && matchIndex < nextIndex - 1) {
      probeDeadlineNanos = 0;
    }
  }

  void onPeerUp() {
    probeDeadlineNanos = 0;
  }

  private void restartAfter(long index) {
    if (window.getByteCount() > 0) {
      progress.recordLoss(window.getOldestSentNanos());
    }
    if (forwarderId != RaftCore.NO_NODE && window.getByteCount() > 0) {
      forwardingBackoffNanos =
          timers.getNanos() + FORWARDING_BACKOFF_TIMEOUT_COUNT * timers.getTimeoutNanos();
    }
    forwarderId = RaftCore.NO_NODE;
    matchIndex = Math.min(matchIndex, index);
    nextIndex = index + 1;
    window.releaseThrough(Long.MAX_VALUE);
    minSequence = leader.takeSequence();
    isProbing = true;
    probeDeadlineNanos = 0;
    fullBatchBytes = 0;
  }

  void onEntriesRead(List<Entry> entries) {
    isReading = false;
    if (!entries.isEmpty()
        && entries.getFirst().index() == nextIndex
        && maySendEntries()
        && forwarderId == RaftCore.NO_NODE) {
      sendEntries(entries);
    }
  }

  void sendDueMessages() {
    if (!isProbing && needsSnapshot()) {
      restartAfter(nextIndex - 1);
    }
    while (maySendEntries() && !isReading && isBatchDue() && updateRoute()) {
      int maxBytes = state.config.batchBytes();
      if (forwarderId != RaftCore.NO_NODE) {
        if (nextIndex > log.getCommitIndex()) {
          break;
        }
        orderEntries(log.copyCachedEntries(nextIndex, log.getCommitIndex(), maxBytes));
      } else if (nextIndex >= log.getFirstCachedIndex()) {
        sendEntries(log.copyCachedEntries(nextIndex, leader.getLastSendableIndex(), maxBytes));
      } else {
        isReading = true;
        state.output.readEntries(nodeId, nextIndex, log.getFirstCachedIndex() - 1, maxBytes);
      }
    }
    if (state.downNodeIds.contains(forwarderId) && !state.downNodeIds.contains(nodeId)) {
      // The rejection of this probe ends the route.
      probeDeadlineNanos =
          Math.min(probeDeadlineNanos, lastRequestNanos + timers.getHeartbeatNanos(false) / 4);
    }
    if ((isProbing || matchIndex < nextIndex - 1) && timers.pollDeadline(probeDeadlineNanos)) {
      sendProbe();
    }
    if (!isProbing
        && getUsableCommitIndex() > sentCommitIndex
        && timers.pollDeadline(noticeDeadlineNanos)) {
      sentCommitIndex = getUsableCommitIndex();
      noticeDeadlineNanos = timers.getNanos() + state.config.commitNoticeDelayNanos();
      state.sendMessage(
          nodeId, new CommitNotice(state.getTerm(), log.getPosition(sentCommitIndex)));
    }
    if (timers.pollDeadline(getHeartbeatDeadlineNanos())) {
      sendHeartbeat();
    }
  }

  private long getUsableCommitIndex() {
    return Math.min(log.getCommitIndex(), nextIndex - 1);
  }

  private boolean maySendEntries() {
    return !isProbing
        && !needsSnapshot()
        && nextIndex <= leader.getLastSendableIndex()
        && window.getByteCount() < state.config.windowBytes()
        && !window.hasBytesThrough(log.getCommitIndex(), state.catchUpBytes);
  }

  private boolean isBatchDue() {
    return state.isVoter(nodeId)
        || nextIndex <= dueIndex
        || leader.getAppendedBytes() >= fullBatchBytes
        || timers.pollDeadline(batchDeadlineNanos);
  }

  /** Returns false until the entries on another route are acknowledged, which must arrive first. */
  private boolean updateRoute() {
    int nextForwarderId =
        nextIndex >= log.getFirstCachedIndex() && timers.getNanos() >= forwardingBackoffNanos
            ? Forwarding.findForwarderId(state, leader, nodeId)
            : RaftCore.NO_NODE;
    if (window.getByteCount() == 0) {
      forwarderId = nextForwarderId;
    }
    return forwarderId == nextForwarderId;
  }

  private void orderEntries(List<Entry> entries) {
    if (leader.getAppendedBytes() >= fullBatchBytes || nextIndex > dueIndex) {
      dueIndex = log.getLastIndex();
      startBatch();
    }
    addToWindow(entries);
    LogPosition previous = log.getPosition(nextIndex - 1);
    LogPosition last = entries.getLast().getPosition();
    state.sendMessage(
        forwarderId,
        new ForwardOrder(state.getTerm(), leader.takeSequence(), nodeId, previous, last));
    recordRequest(entries.size());
  }

  private void sendEntries(List<Entry> entries) {
    addToWindow(entries);
    sendRequest(entries);
    startBatch();
    if (nextIndex <= log.getLastIndex()) {
      fullBatchBytes = 0;
    }
  }

  private void addToWindow(List<Entry> entries) {
    if (window.getByteCount() == 0) {
      postponeProbe();
    }
    window.addRequest(entries, timers.getNanos());
  }

  private void startBatch() {
    batchDeadlineNanos = timers.getNanos() + LEARNER_DELAY_NANOS;
    fullBatchBytes = leader.getAppendedBytes() + ConsensusGroup.LEARNER_BATCH_BYTES;
  }

  private void sendRequest(List<Entry> entries) {
    LogPosition previous = log.getPosition(nextIndex - 1);
    state.sendMessage(
        nodeId,
        new AppendRequest(
            state.getTerm(), leader.takeSequence(), previous, entries, log.getCommitIndex()));
    recordRequest(entries.size());
  }

  private void recordRequest(int entryCount) {
    nextIndex += entryCount;
    sentCommitIndex = getUsableCommitIndex();
    lastRequestNanos = timers.getNanos();
  }

  private void sendProbe() {
    if (!needsSnapshot()) {
      sendRequest(List.of());
    } else {
      SnapshotInfo snapshot = Objects.requireNonNull(log.getSnapshot());
      state.sendMessage(
          nodeId, new SnapshotOffer(state.getTerm(), leader.takeSequence(), snapshot));
      lastRequestNanos = timers.getNanos();
    }
    postponeProbe();
    timers.addDeadline(probeDeadlineNanos);
  }

  private void postponeProbe() {
    probeDeadlineNanos =
        timers.getNanos() + timers.getHeartbeatNanos(state.downNodeIds.contains(nodeId));
  }

  private boolean isIdle() {
    return timers.getNanos() - lastRequestNanos >= timers.getTimeoutNanos();
  }

  /** The long interval follows only a heartbeat that has announced it and was answered. */
  private long getHeartbeatDeadlineNanos() {
    boolean isIdleAnnounced =
        lastHeartbeatNanos - lastRequestNanos >= timers.getTimeoutNanos()
            && unansweredSinceNanos == Timers.NEVER;
    return lastHeartbeatNanos
        + timers.getHeartbeatNanos(isIdleAnnounced || state.downNodeIds.contains(nodeId));
  }

  private void sendHeartbeat() {
    LogPosition committed = log.getPosition(log.getCommitIndex());
    state.sendMessage(
        nodeId, new Heartbeat(state.getTerm(), committed, state.replicatedIndex, isIdle()));
    lastHeartbeatNanos = timers.getNanos();
    unansweredSinceNanos = Math.min(unansweredSinceNanos, lastHeartbeatNanos);
    timers.addDeadline(getHeartbeatDeadlineNanos());
  }
}
