package dev.factd.simulation.consensus;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.SnapshotPreloader;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.replica.OpenOptions;
import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.core.placement.PeerFilter;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import dev.factd.transport.incarnation.Incarnation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All groups of a cluster: their running replicas, their disks, and what they have committed. */
public final class SimulatedConsensus {
  public static final int ROOT_GROUP_ID = 0;

  /** The wall clock at the start of a simulation, in microseconds since 1970. */
  private static final long START_CLOCK_MICROS = 1_800_000_000_000_000L;

  private record Address(int nodeId, int groupId) {}

  private record CommittedEntry(long term, @Nullable ByteBuffer payload, Membership membership) {}

  private record Group(
      Members initialMembers, List<CommittedEntry> committed, Map<Long, Integer> leadersByTerm) {}

  private record VoterSet(List<Integer> voters, long commitTimeNanos) {}

  final Scheduler scheduler;
  final RaftSettings settings;
  final Network network;
  int forwardedRequestCount;
  private final Map<Address, Replica> replicas = new LinkedHashMap<>();
  // The replicas that a running node has quarantined, and has not opened again.
  private final Set<Address> quarantinedAddresses = new HashSet<>();
  private final Map<Integer, Disk> disks = new HashMap<>();
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final List<VoterSet> rootVoterSets = new ArrayList<>();
  private LogPosition rootCommitPosition = LogPosition.EMPTY;
  private final Map<Integer, PeerFilter> peerFilters = new HashMap<>();
  private boolean mayHaveLostEntries;

  public SimulatedConsensus(Scheduler scheduler, Network network, RaftSettings settings) {
    this.scheduler = scheduler;
    this.network = network;
    this.settings = settings;
  }

  /**
   * Returns the override of a node that starts now with a recovery flag. From then on a group may
   * replace committed entries, or be founded again, so only the API's oracle checks it.
   */
  public RecoveryOverride createOverride(boolean isDiskTrusted, Set<Integer> survivorIds) {
    return new RecoveryOverride(isDiskTrusted, survivorIds, beginLossOfEntries());
  }

  /** Ends the checks of committed entries, and returns the time in microseconds since 1970. */
  public long beginLossOfEntries() {
    mayHaveLostEntries = true;
    return START_CLOCK_MICROS + scheduler.getTimeNanos() / Scheduler.MICROSECOND;
  }

  public boolean mayHaveLostEntries() {
    return mayHaveLostEntries;
  }

  public ConsensusFactory createFactory(
      int nodeId,
      SimulatedProcess process,
      SimulatedDrive drive,
      RecoveryOverride startOverride,
      Consumer<Replica> openListener) {
    peerFilters.put(nodeId, new PeerFilter(startOverride.survivors(), getSavedLayout(nodeId)));
    LinkBandwidth bandwidth = new LinkBandwidth(scheduler, settings.linkBytesPerSecond());
    return new ConsensusFactory() {
      private final OpenOptions openOptions = new OpenOptions(startOverride);
      private final Map<Integer, SnapshotPreloader> preloaders = new HashMap<>();

      @Override
      public void preloadSnapshot(int groupId, SnapshotPreloader preloader) {
        preloaders.put(groupId, preloader);
      }

      @Override
      public void discardPreloadedSnapshot(int groupId) {
        preloaders.remove(groupId);
      }

      @Override
      public void markNewGroup(int groupId) {
        openOptions.markNewGroup(groupId);
      }

      // A simulated disk has no damaged files.
      @Override
      public void ignoreDamagedCopies(int groupId) {}

      @Override
      public List<Integer> listStoredGroupIds() {
        return List.copyOf(getDisk(nodeId).logs.keySet());
      }

      @Override
      public void forceMembersAtOpen(int groupId, Set<Integer> survivorIds) {
        openOptions.setNextOverride(groupId, createOverride(false, survivorIds));
      }

      @Override
      public void trustDiskAtOpen(long term) {
        openOptions.trustDisk(term);
      }

      @Override
      public void quarantineGroup(int groupId) {
        Replica replica = findReplica(nodeId, groupId);
        if (replica != null) {
          replica.close();
        }
        Address address = new Address(nodeId, groupId);
        if (hasLog(nodeId, groupId)) {
          getDisk(nodeId).quarantinedGroupIds.add(groupId);
        }
        if (getDisk(nodeId).quarantinedGroupIds.contains(groupId)
            && quarantinedAddresses.add(address)) {
          process.addCrashListener(() -> quarantinedAddresses.remove(address));
        }
        deleteGroup(groupId);
      }

      @Override
      public void deleteGroup(int groupId) {
        openOptions.recordDeletion(groupId);
        deleteLog(nodeId, groupId);
      }

      @Override
      public ConsensusGroup openGroup(
          int groupId,
          CommittedMembers knownMembers,
          int preferredLeader,
          StateMachine stateMachine,
          ReplicaLoop loop) {
        groups.putIfAbsent(
            groupId, new Group(knownMembers.members(), new ArrayList<>(), new HashMap<>()));
        Replica replica =
            new Replica(
                SimulatedConsensus.this,
                nodeId,
                groupId,
                getDisk(nodeId).logs.computeIfAbsent(groupId, _ -> new ReplicaFiles()),
                drive,
                bandwidth,
                process.createLoop("group " + groupId),
                stateMachine,
                loop);
        replica.storage.setPreloader(preloaders.remove(groupId));
        process.addCrashListener(replica::onCrash);
        registerReplica(replica);
        replica.start(
            knownMembers,
            preferredLeader,
            openOptions.takeOverride(groupId, this::listStoredGroupIds),
            openOptions.takeNewGroupMark(groupId));
        return replica;
      }

      private void registerReplica(Replica replica) {
        Address address = new Address(nodeId, replica.getGroupId());
        replicas.put(address, replica);
        quarantinedAddresses.remove(address);
        process.addCrashListener(() -> replicas.remove(address));
        openListener.accept(replica);
      }
    };
  }

  public ClusterLayout getSavedLayout(int nodeId) {
    return getDisk(nodeId).layout;
  }

  public void saveLayout(int nodeId, ClusterLayout layout) {
    getDisk(nodeId).layout = layout;
  }

  /** Returns the replicas of all running nodes. */
  public List<Replica> getReplicas() {
    return List.copyOf(replicas.values());
  }

  public @Nullable Replica findReplica(int nodeId, int groupId) {
    return replicas.get(new Address(nodeId, groupId));
  }

  public Members getCommittedMembers(int groupId) {
    if (mayHaveLostEntries) {
      return replicas.values().stream()
          .filter(replica -> replica.getGroupId() == groupId && replica.isLeader())
          .map(Replica::getCommittedMembers)
          .findFirst()
          .orElse(new Members(List.of(), List.of()));
    }
    Group group = getGroup(groupId);
    return group.committed.isEmpty()
        ? group.initialMembers
        : group.committed.getLast().membership().getEffectiveMembers();
  }

  /** Returns each set that has been the committed root voters since {@code timeNanos}. */
  public List<List<Integer>> listRootVoterSetsSince(long timeNanos) {
    List<List<Integer>> result = new ArrayList<>();
    for (VoterSet voterSet : rootVoterSets.reversed()) {
      result.add(voterSet.voters);
      if (voterSet.commitTimeNanos < timeNanos) {
        break;
      }
    }
    return result;
  }

  /** A demoted replica counts like a voter, as it does for the node's readiness. */
  public boolean hasCaughtUpInAllGroups(int nodeId) {
    return groups.keySet().stream()
        .filter(
            groupId ->
                getCommittedMembers(groupId).voters().contains(nodeId)
                    || isDemotedShardReplica(nodeId, groupId))
        .map(groupId -> findReplica(nodeId, groupId))
        .allMatch(replica -> replica != null && replica.hasCaughtUp());
  }

  private boolean isDemotedShardReplica(int nodeId, int groupId) {
    ClusterLayout layout = getSavedLayout(nodeId);
    return groupId != ROOT_GROUP_ID
        && groupId <= layout.getShardsCount()
        && layout.getShards(LeaderDirectory.getShard(groupId)).getReplicasList().contains(nodeId)
        && getCommittedMembers(groupId).voters().size() < layout.getReplicaCount();
  }

  /** Returns the number of requests that a voter has forwarded to a learner. */
  public int getForwardedRequestCount() {
    return forwardedRequestCount;
  }

  public boolean hasLog(int nodeId, int groupId) {
    return getDisk(nodeId).logs.containsKey(groupId);
  }

  public boolean hasRootEntry(int nodeId) {
    ReplicaFiles files = getDisk(nodeId).logs.get(ROOT_GROUP_ID);
    return files != null && files.hasEntry();
  }

  public Disk copyDisk(int nodeId) {
    Disk copy = new Disk();
    copy.layout = getDisk(nodeId).layout;
    copy.incarnations.putAll(getStoredIncarnations(nodeId));
    copy.quarantinedGroupIds.addAll(getDisk(nodeId).quarantinedGroupIds);
    getDisk(nodeId).logs.forEach((groupId, log) -> copy.logs.put(groupId, log.copyFiles()));
    return copy;
  }

  /** Returns the mutable content of a node's file of incarnations. */
  public Map<Integer, Incarnation> getStoredIncarnations(int nodeId) {
    return getDisk(nodeId).incarnations;
  }

  /** Removes a node's replicas, and returns the action that restores them and their disk. */
  public Runnable detachNode(int nodeId) {
    Disk disk = getDisk(nodeId);
    PeerFilter peerFilter = Objects.requireNonNull(peerFilters.get(nodeId));
    Map<Address, Replica> detached = new LinkedHashMap<>(replicas);
    detached.keySet().removeIf(address -> address.nodeId != nodeId);
    replicas.keySet().removeAll(detached.keySet());
    List<Address> quarantined =
        quarantinedAddresses.stream().filter(address -> address.nodeId == nodeId).toList();
    quarantined.forEach(quarantinedAddresses::remove);
    return () -> {
      disks.put(nodeId, disk);
      peerFilters.put(nodeId, peerFilter);
      replicas.putAll(detached);
      quarantinedAddresses.addAll(quarantined);
    };
  }

  /** Replaces the disk of a node that is not running. */
  public void replaceDisk(int nodeId, Disk disk) {
    scheduler.trace(() -> "node " + nodeId + " gets the disk " + disk);
    disks.put(nodeId, disk);
  }

  private boolean isIgnoredBy(int nodeId, int peerId) {
    return Objects.requireNonNull(peerFilters.get(nodeId))
        .isIgnored(getSavedLayout(nodeId), peerId);
  }

  void sendMessage(int senderId, int receiverId, int groupId, Consumer<Replica> handler) {
    if (isIgnoredBy(senderId, receiverId)) {
      return;
    }
    network.sendMessage(
        senderId,
        receiverId,
        groupId,
        () -> {
          Replica receiver = findReplica(receiverId, groupId);
          if (receiver != null && !isIgnoredBy(receiverId, senderId)) {
            receiver.execute(() -> handler.accept(receiver));
          }
        });
  }

  /** Answers as an empty replica if {@code nodeId} has quarantined its replica of the group. */
  void queryQuarantinedReplica(int queryingId, int nodeId, int groupId, PositionQuery query) {
    if (quarantinedAddresses.contains(new Address(nodeId, groupId))) {
      PositionReply reply = PositionReply.createEmpty(query.id());
      sendMessage(
          nodeId, queryingId, groupId, sender -> sender.replica.receiveReply(nodeId, reply));
    }
  }

  void removeReplica(int nodeId, int groupId) {
    replicas.remove(new Address(nodeId, groupId));
  }

  public void deleteLog(int nodeId, int groupId) {
    getDisk(nodeId).logs.remove(groupId);
  }

  void checkLeader(int groupId, long term, int nodeId) {
    Integer other = getGroup(groupId).leadersByTerm.put(term, nodeId);
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        other == null || mayHaveLostEntries,
        () -> "group " + groupId + " has two leaders in term " + term);
  }

  void checkCommit(int groupId, Entry entry, Membership membership) {
    LogPosition position = entry.getPosition();
    long index = entry.index();
    if (groupId == ROOT_GROUP_ID
        && entry.payload() == null
        && !rootCommitPosition.isAtLeast(position)) {
      rootCommitPosition = position;
      rootVoterSets.add(
          new VoterSet(membership.getEffectiveMembers().voters(), scheduler.getTimeNanos()));
    }
    if (mayHaveLostEntries) {
      return;
    }
    List<CommittedEntry> committed = getGroup(groupId).committed;
    CommittedEntry actual =
        new CommittedEntry(
            entry.term(),
            entry.payload() == null ? null : ByteBuffer.wrap(entry.payload()),
            membership);
    if (index > committed.size()) {
      committed.add(actual);
    }
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        committed.get((int) index - 1).equals(actual),
        () -> "group " + groupId + " committed two entries at index " + index);
  }

  private Group getGroup(int groupId) {
    return Objects.requireNonNull(groups.get(groupId));
  }

  private Disk getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, id -> new Disk());
  }
}
