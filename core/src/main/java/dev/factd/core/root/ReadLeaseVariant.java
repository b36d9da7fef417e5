package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.Sync;
import java.util.Map;

/**
 * The quorum barrier, with a request for a read lease in its rounds. While a majority of the root
 * voters has granted one, no revision becomes stable before this node has received it, so a table
 * that has applied every received entry is current. {@link ReadLeaseGrants} is the voter's side.
 * Runs on the node loop, apart from {@link #isTableCurrent}.
 */
final class ReadLeaseVariant implements BarrierVariant {
  /** Until {@code expiryNanos}, no later revision is stable unless this node has received it. */
  private record Lease(long revision, long expiryNanos) {}

  private final EventLoop loop;
  private final EvidenceFeed feed;
  private final EvidenceTable table;
  private final QuorumVariant quorum;
  private final MajorityTracker grantExpiries = new MajorityTracker();

  // All other times are relative to this one, so they are positive.
  private final long originNanos;

  // The highest revision that a voter had received when it granted a lease.
  private long grantedRevision;
  private long completedRound;
  private long renewalDeadlineNanos;
  private volatile Lease lease = new Lease(0, 0);

  ReadLeaseVariant(EventLoop loop, EvidenceFeed feed, EvidenceTable table) {
    this.loop = loop;
    this.feed = feed;
    this.table = table;
    this.quorum = new QuorumVariant(feed);
    this.originNanos = loop.getNanoTime();
  }

  @Override
  public void addRequests(Map<Integer, Sync.Builder> requests) {
    quorum.addRequests(requests);
    long now = getElapsedNanos();
    // A node that completes no rounds stops renewing, or it would block all writes.
    if (now < renewalDeadlineNanos) {
      for (Sync.Builder request : requests.values()) {
        request.setLeaseExpiryNanos(now + ReadLeaseGrants.HOLDER_DURATION_NANOS);
      }
    }
  }

  @Override
  public void recordReply(int senderId, Sync reply) {
    quorum.recordReply(senderId, reply);
    if (reply.getIsCaughtUp() && reply.getLeaseExpiryNanos() > 0) {
      grantExpiries.recordValue(senderId, reply.getLeaseExpiryNanos());
      grantedRevision = Math.max(grantedRevision, reply.getReceivedRevision());
    }
  }

  @Override
  public Target findTarget() {
    return quorum.findTarget();
  }

  @Override
  public void recordProgress(long completedRound) {
    if (completedRound > this.completedRound) {
      this.completedRound = completedRound;
      renewalDeadlineNanos = getElapsedNanos() + ReadLeaseGrants.HOLDER_DURATION_NANOS;
    }
    // The next entry, even a change of voters, needs a majority of the table's voters.
    if (table.getRevision() >= grantedRevision) {
      lease = new Lease(table.getRevision(), grantExpiries.findMajorityValue(feed.getVoters()));
    }
  }

  @Override
  public boolean isTableCurrent() {
    Lease current = lease;
    return current.revision() == feed.getReceivedRevision()
        && getElapsedNanos() < current.expiryNanos();
  }

  private long getElapsedNanos() {
    return loop.getNanoTime() - originNanos;
  }
}
