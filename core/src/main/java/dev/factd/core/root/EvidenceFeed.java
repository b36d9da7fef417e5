package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.api.EventLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.RootEntry;
import dev.factd.core.wire.Sync;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Collects committed root entries, from the local replica and from other nodes, and releases each
 * one when it is stable: a majority of the voters has received it, so every later barrier finds it.
 * Runs on the node loop.
 */
final class EvidenceFeed {
  private static final int ENTRY_AGE_FEATURE_LEVEL = 1;
  private static final int MAX_RETAINED_COUNT = 4096;
  // A decoded entry can be ten times as large as its payload, and a replay receives many at once.
  // An entry stays decoded if it is within either limit. The second covers a batch of a replay.
  private static final int MAX_DECODED_COUNT = 4;
  private static final long MAX_DECODED_PAYLOAD_BYTES = 384 << 10;
  private static final long MAX_MESSAGE_BYTES = 1 << 20;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 256 << 10;

  // The resend timeout grows with the bytes in flight, and doubles with each resend.
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RESEND_NANOS_PER_BYTE = 200;
  private static final int MAX_RESEND_SHIFT = 4;

  // The log delivers a large entry promptly, so it is sent here only if that has failed.
  private static final long LARGE_ENTRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  // If the writes fill two learner batches in this time, the log delivers small entries promptly
  // too.
  private static final long PROMPT_BATCHES_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  // A barrier would wait behind a larger entry, and no resend timeout suits every link. So only the
  // log carries it.
  private static final int MAX_ENTRY_BYTES = 256 << 10;

  /** Applies a stable entry to the root state. */
  interface Applier {
    void applyStableEntry(long revision, DecodedEntry entry);
  }

  private record Link(long previousRevision, FeedEntry entry, long receivedNanos) {}

  /** Unless {@code hasWrites}, they have been cleared from {@code decoded}. */
  private record UnstableEntry(FeedEntry entry, DecodedEntry decoded, boolean hasWrites) {}

  private static final class Peer {
    // A voter that restarts answers no barrier before it has caught up, so this never decreases.
    long receivedRevision;
    long sentRevision;

    // When the peer last acknowledged an entry, or the oldest unacknowledged one was sent.
    long progressNanos;
    int resendCount;
  }

  private final int nodeId;
  private final RootState state;
  private final EventLoop loop;
  private final HeapBudgets budgets;
  private final Applier applier;
  private final Int2ObjectOpenHashMap<Peer> peers = new Int2ObjectOpenHashMap<>();

  // Recent entries for peers that lack them. The unstable ones are in both queues.
  private final ArrayDeque<Link> retained = new ArrayDeque<>();
  private final ArrayDeque<UnstableEntry> unstable = new ArrayDeque<>();
  private long retainedBytes;
  private long unstableBytes;

  // Invariant: state.table.getRevision() <= receivedRevision. Any thread may read it.
  private volatile long receivedRevision;
  private long knownStableRevision;
  private final ReceivedClock clock;

  // Empty, or the voters of a committed configuration as of receivedRevision or later. The
  // source of an entry also supplies them.
  private List<Integer> voters = List.of();

  EvidenceFeed(int nodeId, RootState state, EventLoop loop, HeapBudgets budgets, Applier applier) {
    this.nodeId = nodeId;
    this.state = state;
    this.loop = loop;
    this.budgets = budgets;
    this.applier = applier;
    clock = new ReceivedClock(loop.getNanoTime());
  }

  /** Takes the committed voters as of {@code logIndex}, unless the feed has a later entry. */
  void updateVoters(long logIndex, List<Integer> committedVoters) {
    if (logIndex >= receivedRevision) {
      voters = committedVoters;
    }
  }

  List<Integer> getVoters() {
    return voters;
  }

  long getReceivedRevision() {
    return receivedRevision;
  }

  /** Returns the clock that continues from the last received entry. */
  ReceivedClock getClock() {
    return clock;
  }

  /** Returns the highest received revision that the peer has reported. */
  long getReportedRevision(int peerId) {
    return getPeer(peerId).receivedRevision;
  }

  List<FeedEntry> copyUnstableEntries() {
    return unstable.stream().map(UnstableEntry::entry).toList();
  }

  /**
   * Adds a committed entry. Every earlier entry must have been received. The voters are then
   * unknown until {@link #updateVoters}.
   */
  void receiveEntry(FeedEntry entry) {
    if (entry.getRevision() <= receivedRevision) {
      return;
    }
    DecodedEntry complete = decodeEntry(entry);
    RootEntry decoded = complete.header();
    unstableBytes += entry.getPayload().size();
    boolean keepsWrites =
        unstable.size() < MAX_DECODED_COUNT || unstableBytes <= MAX_DECODED_PAYLOAD_BYTES;
    unstable.add(
        new UnstableEntry(
            entry, keepsWrites ? complete : new DecodedEntry(decoded, List.of()), keepsWrites));
    retained.add(new Link(receivedRevision, entry, loop.getNanoTime()));
    receivedRevision = entry.getRevision();
    voters = List.of();
    clock.receiveEntry(complete, loop.getNanoTime());
    learnStableRevision(decoded.getStableRevision());
    retainedBytes += entry.getPayload().size();
    while (retained.size() > MAX_RETAINED_COUNT || retainedBytes > budgets.getMaxFeedBytes()) {
      retainedBytes -= retained.remove().entry().getPayload().size();
    }
  }

  private static DecodedEntry decodeEntry(FeedEntry entry) {
    try {
      return RootEntries.decodeEntry(entry.getPayload());
    } catch (IOException e) {
      throw new IllegalStateException("undecodable root entry " + entry.getRevision(), e);
    }
  }

  /** Discards the entries that a snapshot at a newer stable revision contains. */
  void skipThrough(long revision) {
    unstable.removeIf(received -> received.entry().getRevision() <= revision);
    unstableBytes = unstable.stream().mapToLong(kept -> kept.entry().getPayload().size()).sum();
    if (revision > receivedRevision) {
      receivedRevision = revision;
      clock.skipTo(
          new LogClock(
              state.table.getClockMillis(),
              state.table.getTimes().getWallClockMillis(),
              loop.getNanoTime()));
      voters = List.of();
      retained.clear();
      retainedBytes = 0;
    }
  }

  /** Another node's epoch may not be stable yet, and may have lost the entries in this feed. */
  void learnStableRevision(long revision) {
    if (!RecoveryEpoch.isBetween(receivedRevision, revision)) {
      knownStableRevision = Math.max(knownStableRevision, revision);
    }
  }

  void receiveSync(int senderId, Sync sync) {
    Peer peer = getPeer(senderId);
    if (sync.getReceivedRevision() > peer.receivedRevision) {
      peer.receivedRevision = sync.getReceivedRevision();
      peer.progressNanos = loop.getNanoTime();
      peer.resendCount = 0;
    }
    learnStableRevision(sync.getStableRevision());
    if (sync.getBaseRevision() <= receivedRevision
        && sync.getEntriesCount() > 0
        && sync.getEntriesList().getLast().getRevision() > receivedRevision) {
      sync.getEntriesList().forEach(this::receiveEntry);
      voters = sync.getCommittedVotersList();
    }
    if (sync.getReceivedRevision() == receivedRevision && sync.getReceivedAgeNanos() > 0) {
      clock.learnStampNanos(loop.getNanoTime() - sync.getReceivedAgeNanos());
    }
  }

  /**
   * Fills in this node's progress, and the entries that the peer lacks. Entries that it has not
   * acknowledged are repeated only if {@code mayResend}.
   */
  void fillSync(int peerId, Sync.Builder sync, boolean mayResend) {
    sync.setReceivedRevision(receivedRevision)
        .setStableRevision(state.table.getRevision())
        .setStableTermId(state.termHistory.getPosition().termId());
    if (state.layout.getFeatureLevel() >= ENTRY_AGE_FEATURE_LEVEL) {
      sync.setReceivedAgeNanos(loop.getNanoTime() - clock.getStampNanos());
    }
    Peer peer = getPeer(peerId);
    if (peer.receivedRevision >= receivedRevision
        || retained.isEmpty()
        || retained.getFirst().previousRevision() > peer.receivedRevision) {
      return; // The peer's own replica must supply older entries.
    }
    ArrayDeque<Link> missing = new ArrayDeque<>();
    long unacknowledgedBytes = 0;
    for (Iterator<Link> links = retained.descendingIterator(); links.hasNext(); ) {
      Link link = links.next();
      if (link.entry().getRevision() <= peer.receivedRevision) {
        break;
      }
      missing.addFirst(link);
      if (link.entry().getRevision() <= peer.sentRevision) {
        unacknowledgedBytes += link.entry().getPayload().size();
      }
    }
    long now = loop.getNanoTime();
    long timeoutNanos =
        (RESEND_NANOS + unacknowledgedBytes * RESEND_NANOS_PER_BYTE) << peer.resendCount;
    if (peer.sentRevision <= peer.receivedRevision
        || (mayResend && now - peer.progressNanos >= timeoutNanos)) {
      if (peer.sentRevision > peer.receivedRevision) {
        peer.resendCount = Math.min(peer.resendCount + 1, MAX_RESEND_SHIFT);
      }
      peer.sentRevision = peer.receivedRevision;
      peer.progressNanos = now;
    } else if (unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
      return;
    }
    missing.removeIf(link -> link.entry().getRevision() <= peer.sentRevision);
    sync.setBaseRevision(peer.sentRevision).addAllCommittedVoters(voters);
    boolean isLogPrompt = !missing.isEmpty() && isFillingBatches(now);
    for (long bytes = 0; bytes < MAX_MESSAGE_BYTES && !missing.isEmpty(); ) {
      Link link = missing.remove();
      int entryBytes = link.entry().getPayload().size();
      if (entryBytes > MAX_ENTRY_BYTES
          || ((isLogPrompt || entryBytes >= ConsensusGroup.LEARNER_BATCH_BYTES)
              && now - link.receivedNanos() < LARGE_ENTRY_DELAY_NANOS)) {
        break;
      }
      sync.addEntries(link.entry());
      bytes += entryBytes;
      peer.sentRevision = link.entry().getRevision();
    }
  }

  /** One large entry does not suffice: the small ones behind it may wait long for their batch. */
  private boolean isFillingBatches(long now) {
    long byteCount = 0;
    for (Link link : retained.reversed()) {
      if (now - link.receivedNanos() > PROMPT_BATCHES_NANOS) {
        return false;
      }
      byteCount += Math.min(link.entry().getPayload().size(), ConsensusGroup.LEARNER_BATCH_BYTES);
      if (byteCount >= 2L * ConsensusGroup.LEARNER_BATCH_BYTES) {
        return true;
      }
    }
    return false;
  }

  /** Applies the entries that have become stable. */
  void applyStableEntries() {
    while (!state.table.getRows().lacksValues
        && !unstable.isEmpty()
        && isStable(unstable.getFirst().entry().getRevision())) {
      UnstableEntry next = unstable.remove();
      unstableBytes -= next.entry().getPayload().size();
      applier.applyStableEntry(
          next.entry().getRevision(),
          next.hasWrites() ? next.decoded() : decodeEntry(next.entry()));
    }
    if (state.table.getRevision() == receivedRevision) {
      state.table.getTimes().learnStampNanos(clock.getStampNanos());
    }
  }

  private boolean isStable(long revision) {
    return revision <= knownStableRevision
        || Quorum.hasMajority(voters, voter -> hasReceived(voter, revision));
  }

  /** A peer in a later epoch may lack the entry; see {@link #learnStableRevision}. */
  private boolean hasReceived(int receiverId, long revision) {
    if (receiverId == nodeId) {
      return true;
    }
    long peerRevision = getPeer(receiverId).receivedRevision;
    return peerRevision >= revision && !RecoveryEpoch.isBetween(receivedRevision, peerRevision);
  }

  private Peer getPeer(int peerId) {
    return peers.computeIfAbsent(peerId, _ -> new Peer());
  }
}
