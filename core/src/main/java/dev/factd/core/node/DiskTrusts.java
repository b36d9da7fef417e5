package dev.factd.core.node;

import dev.factd.consensus.ConsensusGroup;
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

  /** A clock that is further behind the last epoch is wrong, and must not block a recovery. */
  private static final long MAX_CLOCK_WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final Member member;
  private final long startNanos;
  private DiskTrust trust = DiskTrust.getDefaultInstance();
  private long acceptedNanos;

  DiskTrusts(Member member) {
    this.member = member;
    startNanos = member.loop.getNanoTime();
  }

  /**
   * Trusts the disks of all nodes that this one hears.
   *
   * @throws RequestException unless a group may be waiting for a node that is down
   */
  TrustDisksResponse acceptRequest() {
    if (!member.root.isOpen()
        || member.loop.getNanoTime() - startNanos < LayoutExchange.CONTACT_TIMEOUT_NANOS) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "the node does not know the other nodes yet");
    }
    List<Integer> nodeIds = Layouts.listNodeIds(member.getLayout());
    List<Integer> liveIds = member.directory.listLiveNodeIds();
    List<Integer> missingIds = nodeIds.stream().filter(id -> !liveIds.contains(id)).toList();
    if (missingIds.isEmpty()
        || (member.getBarrier().isHealthy()
            && IntStream.range(0, member.getLayout().getShardsCount())
                .noneMatch(this::isWaitingForMissingNode))) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "no group waits for a node that is down, so no disk needs to be trusted");
    }
    List<Integer> trustedIds = nodeIds.stream().filter(liveIds::contains).toList();
    DiskTrust.Builder next = DiskTrust.newBuilder().setTerm(chooseTerm());
    trustedIds.forEach(id -> next.addIncarnations(getIncarnation(id)));
    acceptTrust(next.build());
    return TrustDisksResponse.newBuilder()
        .addAllTrustedNodes(trustedIds)
        .addAllMissingNodes(missingIds)
        .build();
  }

  /**
   * Each term is at least a second above the last. A restore takes its first version from the
   * clock, so quick repetitions must not put the epoch ahead of that.
   */
  private long chooseTerm() {
    long clockMicros = TimeUnit.MILLISECONDS.toMicros(member.loop.getWallClockMillis());
    long term =
        RecoveryEpoch.chooseTerm(clockMicros, trust.getTerm(), member.getEvidence().getRevision());
    if (term > clockMicros && term - clockMicros < MAX_CLOCK_WAIT_MICROS) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "a recovery has just begun; repeat the request in "
              + Math.ceilDiv(term - clockMicros, TimeUnit.SECONDS.toMicros(1))
              + " s if a group still waits");
    }
    return term;
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat) {
    if (isAcceptedWithin(ANNOUNCEMENT_NANOS)) {
      heartbeat.setDiskTrust(trust);
    }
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
    if (!isAcceptedWithin(VALIDITY_NANOS)) {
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
