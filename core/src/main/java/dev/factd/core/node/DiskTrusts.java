package dev.factd.core.node;

import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.api.RequestException;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.DiskTrust;
import dev.factd.core.wire.Heartbeat;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.TrustDisksResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Handles {@code factd node trust-disks}: the processes that run at that moment end their waits as
 * if they had started with {@code --trust-disk}. See journal/trust-disks.md. Runs on the node loop.
 */
final class DiskTrusts {
  /** Covers the epoch of the root group, after which the shards of a waiting node open. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long ANNOUNCEMENT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int WAIT_REPORT_FEATURE_LEVEL = 1;

  private final Member member;
  private final ConsensusFactory consensus;
  private final long startNanos;
  private DiskTrust trust = DiskTrust.getDefaultInstance();
  private long acceptedNanos;

  DiskTrusts(Member member, ConsensusFactory consensus) {
    this.member = member;
    this.consensus = consensus;
    startNanos = member.loop.getNanoTime();
  }

  /**
   * Trusts the disks of all nodes that this one hears.
   *
   * @throws RequestException unless that may end the wait of a group for a node that is down
   */
  TrustDisksResponse acceptRequest() {
    if (!(member.root.isOpen() || Layouts.isCommitted(member.getLayout()))
        || member.loop.getNanoTime() - startNanos < LayoutExchange.CONTACT_TIMEOUT_NANOS) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "the node does not know the other nodes yet");
    }
    List<Integer> nodeIds = Layouts.listNodeIds(member.getLayout());
    List<Integer> liveIds = member.directory.listLiveNodeIds();
    List<Integer> missingIds = nodeIds.stream().filter(id -> !liveIds.contains(id)).toList();
    List<Integer> trustedIds = nodeIds.stream().filter(liveIds::contains).toList();
    // Beside a serving node, the root group waits for nobody. Without one, no shard can continue.
    boolean isRootServing = trustedIds.stream().anyMatch(this::isServing);
    boolean hasWait =
        isRootServing
            ? IntStream.range(0, member.getLayout().getShardsCount()).anyMatch(this::hasShardWait)
            : hasRootWait();
    if (missingIds.isEmpty() || !hasWait) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "no group waits for a node that is down in a way that trusted disks would end"
              + describeRefusal(isRootServing, trustedIds, missingIds));
    }
    DiskTrust.Builder next = DiskTrust.newBuilder().setTerm(chooseTerm());
    trustedIds.forEach(id -> next.addIncarnations(getIncarnation(id)));
    acceptTrust(next.build());
    return TrustDisksResponse.newBuilder()
        .addAllTrustedNodes(trustedIds)
        .addAllMissingNodes(missingIds)
        .build();
  }

  private static String describeRefusal(
      boolean isRootServing, List<Integer> liveIds, List<Integer> missingIds) {
    if (missingIds.isEmpty()) {
      return ", because all nodes run";
    }
    return isRootServing
        ? "; a shard needs a majority of its replicas, and one that has restarted with its data"
        : "; this node reaches nodes %s, which have not restarted or are no majority of the root log's voters with their data, as after the demotion of one. If nodes %s run, repair the network. Otherwise start them, or see --force-members"
            .formatted(liveIds, missingIds);
  }

  private boolean hasRootWait() {
    return hasReportedWait(LeaderDirectory.ROOT_GROUP)
        || (!reportsWaits() && hasLiveMajority(member.getLayout().getVotersList()));
  }

  /** A host that does not serve may not have opened its replica yet. */
  private boolean hasShardWait(int shard) {
    List<Integer> replicaIds = member.getLayout().getShards(shard).getReplicasList();
    return isWaitingForMissingNode(shard)
        && (hasReportedWait(LeaderDirectory.getGroupId(shard))
            || (hasLiveMajority(replicaIds)
                && (!reportsWaits()
                    || replicaIds.stream().anyMatch(id -> isLiveWithData(id) && !isServing(id)))));
  }

  private boolean hasReportedWait(int groupId) {
    return member.directory.listLiveNodeIds().stream()
        .map(member.directory::getHeartbeat)
        .anyMatch(heartbeat -> heartbeat.getTrustableGroupIdsList().contains(groupId));
  }

  private boolean reportsWaits() {
    return member.getLayout().getFeatureLevel() >= WAIT_REPORT_FEATURE_LEVEL;
  }

  private long chooseTerm() {
    long clockMicros = TimeUnit.MILLISECONDS.toMicros(member.loop.getWallClockMillis());
    long term =
        RecoveryEpoch.chooseTerm(clockMicros, trust.getTerm(), member.getEvidence().getRevision());
    long waitMicros = RecoveryEpoch.computeClockWaitMicros(term, clockMicros);
    if (waitMicros > 0) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "a recovery has just begun; repeat the request in "
              + Math.ceilDiv(waitMicros, TimeUnit.SECONDS.toMicros(1))
              + " s if a group still waits");
    }
    return term;
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat) {
    if (isAcceptedWithin(ANNOUNCEMENT_NANOS)) {
      heartbeat.setDiskTrust(trust);
    }
    if (!reportsWaits()) {
      return;
    }
    if (isRootTrustable()) {
      heartbeat.addTrustableGroupIds(LeaderDirectory.ROOT_GROUP);
    }
    for (ShardReplica replica : member.shards.getReplicas()) {
      if (isShardTrustable(replica)) {
        heartbeat.addTrustableGroupIds(LeaderDirectory.getGroupId(replica.getShard()));
      }
    }
  }

  /** Only the log shows a demotion, so the layout's voters count only until it has been read. */
  private boolean isRootTrustable() {
    if (!member.root.isOpen()) {
      return Layouts.isCommitted(member.getLayout());
    }
    Quorum quorum = member.root.getGroup().findAwaitedQuorum();
    return Quorum.UNKNOWN.equals(quorum)
        ? hasLiveMajority(member.getLayout().getVotersList())
        : quorum != null && quorum.isReachedBy(this::isLiveWithData);
  }

  /** A trusted voter can take over with a demoted replica. */
  private boolean isShardTrustable(ShardReplica replica) {
    ConsensusGroup group = replica.findGroup();
    Quorum quorum = group == null ? null : group.findAwaitedQuorum();
    return quorum != null
        && (quorum.isReachedBy(this::isLiveWithData)
            || hasLiveMajority(member.getLayout().getShards(replica.getShard()).getReplicasList()));
  }

  private boolean hasLiveMajority(List<Integer> nodeIds) {
    return Quorum.hasMajority(nodeIds, this::isLiveWithData);
  }

  private boolean isLiveWithData(int nodeId) {
    return member.directory.getHeartbeat(nodeId).getHasCommittedLayout();
  }

  private boolean isServing(int nodeId) {
    return member.directory.getHeartbeat(nodeId).getIsServing();
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    DiskTrust received = heartbeat.getDiskTrust();
    if (received.getTerm() > trust.getTerm()
        && received.getIncarnationsList().contains(getIncarnation(member.getConfig().nodeId()))) {
      acceptTrust(received);
    }
  }

  /** Only the root group's epoch makes the dependents of a shard's lost facts stale. */
  void tick() {
    if (!isAcceptedWithin(VALIDITY_NANOS) || !member.root.isOpen()) {
      return;
    }
    member.root.getGroup().trustDisk(trust.getTerm(), /* isEpochRequired= */ true);
    if (member.getEvidence().getRecoveryEpoch() < trust.getTerm()) {
      return;
    }
    for (ShardReplica replica : member.shards.getReplicas()) {
      ConsensusGroup group = replica.findGroup();
      if (group != null && isWaitingForMissingNode(replica.getShard())) {
        group.trustDisk(trust.getTerm(), /* isEpochRequired= */ false);
      }
    }
  }

  private void acceptTrust(DiskTrust next) {
    trust = next;
    acceptedNanos = member.loop.getNanoTime();
    if (!member.root.isOpen()) {
      // A sole voter needs no vote, so each of its replicas must have the term before it opens.
      consensus.trustDiskAtOpen(next.getTerm());
      member.layoutExchange.soleVoterCheck.trustDisk();
    }
  }

  private boolean isAcceptedWithin(long durationNanos) {
    return trust.getTerm() != 0 && member.loop.getNanoTime() - acceptedNanos < durationNanos;
  }

  private boolean isWaitingForMissingNode(int shard) {
    return member.directory.getLeadership(LeaderDirectory.getGroupId(shard)) == null
        && !member
            .directory
            .listLiveNodeIds()
            .containsAll(Layouts.listHosts(member.getLayout().getShards(shard)));
  }

  private long getIncarnation(int nodeId) {
    return member.directory.getHeartbeat(nodeId).getIncarnation();
  }
}
