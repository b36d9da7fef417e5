package dev.factd.raft.jraft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.rpc.Peers;
import java.util.TreeMap;

/**
 * Provides {@link ConsensusGroup#getQuorum} without the node's lock, which is held during disk
 * calls. SOFAJRaft adds a configuration before it stores or acknowledges the entry. Thread-safe.
 */
public final class QuorumTracker extends ConfigurationManager {
  /** By log index, from the one that the state machine has. */
  private final TreeMap<Long, Membership> memberships = new TreeMap<>();

  private long reportedIndex;
  private long loadedSnapshotIndex;
  private volatile Quorum quorum = Quorum.UNKNOWN;

  public Quorum getQuorum() {
    return quorum;
  }

  @Override
  public synchronized boolean add(ConfigurationEntry entry) {
    memberships.put(entry.getId().getIndex(), Peers.toMembership(entry));
    publishQuorum();
    return super.add(entry);
  }

  @Override
  public synchronized void truncateSuffix(long lastKeptIndex) {
    memberships.tailMap(Math.max(lastKeptIndex, loadedSnapshotIndex), false).clear();
    publishQuorum();
    super.truncateSuffix(lastKeptIndex);
  }

  /** Call it before the replica acknowledges the snapshot at {@code index}. */
  public synchronized void recordLoadedSnapshot(long index, Membership membership) {
    loadedSnapshotIndex = index;
    memberships.put(index, membership);
    publishQuorum();
  }

  /** Records that the state machine has received the members at {@code index}. */
  public synchronized void recordReportedMembers(long index) {
    reportedIndex = index;
    publishQuorum();
  }

  private void publishQuorum() {
    Long firstIndex = memberships.floorKey(reportedIndex);
    if (firstIndex == null || reportedIndex < loadedSnapshotIndex) {
      quorum = Quorum.UNKNOWN;
      return;
    }
    memberships.headMap(firstIndex).clear();
    quorum =
        Quorum.createDistinct(
            memberships.values().stream()
                .flatMap(membership -> membership.listVoterSets().stream())
                .toList());
  }
}
