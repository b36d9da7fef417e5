package dev.factd.simulation.consensus;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All groups of a cluster: their running replicas, their disks, and what they have committed. */
public final class SimulatedConsensus {
  public static final int ROOT_GROUP_ID = 0;

  private record Address(int nodeId, int groupId) {}

  private record Group(
      Members initialMembers, List<RaftLog.Entry> committed, Map<Long, Integer> leadersByTerm) {}

  final Scheduler scheduler;
  final RaftSettings settings;
  private final Network network;
  private final Map<Address, Replica> replicas = new LinkedHashMap<>();
  private final Map<Integer, Disk> disks = new HashMap<>();
  private final Map<Integer, Group> groups = new TreeMap<>();

  public SimulatedConsensus(Scheduler scheduler, Network network, RaftSettings settings) {
    this.scheduler = scheduler;
    this.network = network;
    this.settings = settings;
  }

  public ConsensusFactory createFactory(
      int nodeId, SimulatedProcess process, Consumer<Replica> openListener) {
    return new ConsensusFactory() {
      private final Set<Integer> neverOpenedGroupIds = new HashSet<>();

      @Override
      public void markNewGroup(int groupId) {
        neverOpenedGroupIds.add(groupId);
      }

      @Override
      public List<Integer> listStoredGroupIds() {
        return List.copyOf(getDisk(nodeId).logs.keySet());
      }

      @Override
      public void forceMembersAtOpen(int groupId, Set<Integer> survivorIds) {
        throw new UnsupportedOperationException(
            "cannot force the members of group " + groupId + ": recovery epochs are not simulated");
      }

      @Override
      public void quarantineGroup(int groupId) {
        deleteGroup(groupId);
      }

      @Override
      public void deleteGroup(int groupId) {
        getDisk(nodeId).logs.remove(groupId);
      }

      @Override
      public ConsensusGroup openGroup(
          int groupId,
          CommittedMembers knownMembers,
          int preferredLeader,
          StateMachine stateMachine,
          Executor executor) {
        groups.putIfAbsent(
            groupId, new Group(knownMembers.members(), new ArrayList<>(), new HashMap<>()));
        RaftLog log =
            getDisk(nodeId)
                .logs
                .computeIfAbsent(
                    groupId, id -> new RaftLog(new Membership(knownMembers.members(), List.of())));
        SimulatedProcess.Loop loop = process.createLoop("group " + groupId);
        Applier applier = new Applier(scheduler, settings, log, loop, stateMachine, executor);
        Replica replica =
            new Replica(SimulatedConsensus.this, nodeId, groupId, knownMembers, log, loop, applier);
        Address address = new Address(nodeId, groupId);
        replicas.put(address, replica);
        process.addCrashListener(() -> replicas.remove(address));
        openListener.accept(replica);
        if (neverOpenedGroupIds.remove(groupId)) {
          replica.rejoin.markNewGroup();
        }
        replica.start(preferredLeader == nodeId);
        return replica;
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
    Group group = getGroup(groupId);
    return group.committed.isEmpty()
        ? group.initialMembers
        : group.committed.getLast().membership().getEffectiveMembers();
  }

  public boolean hasCaughtUpInAllGroups(int nodeId) {
    return groups.keySet().stream()
        .filter(groupId -> getCommittedMembers(groupId).voters().contains(nodeId))
        .map(groupId -> findReplica(nodeId, groupId))
        .allMatch(replica -> replica != null && replica.hasCaughtUp());
  }

  public boolean hasLog(int nodeId, int groupId) {
    return getDisk(nodeId).logs.containsKey(groupId);
  }

  public Disk copyDisk(int nodeId) {
    Disk copy = new Disk();
    copy.layout = getDisk(nodeId).layout;
    getDisk(nodeId).logs.forEach((groupId, log) -> copy.logs.put(groupId, log.copyLog()));
    return copy;
  }

  /** Replaces the disk of a node that is not running. */
  public void replaceDisk(int nodeId, Disk disk) {
    disks.put(nodeId, disk);
  }

  void sendMessage(int senderId, int receiverId, int groupId, Consumer<Replica> handler) {
    network.sendMessage(
        senderId,
        receiverId,
        groupId,
        () -> {
          Replica receiver = findReplica(receiverId, groupId);
          if (receiver != null && !Layouts.isFormerNode(getSavedLayout(receiverId), senderId)) {
            receiver.submitTask(() -> handler.accept(receiver));
          }
        });
  }

  void removeReplica(int nodeId, int groupId) {
    replicas.remove(new Address(nodeId, groupId));
    getDisk(nodeId).logs.remove(groupId);
  }

  void checkLeader(int groupId, long term, int nodeId) {
    Integer other = getGroup(groupId).leadersByTerm.put(term, nodeId);
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        other == null, () -> "group " + groupId + " has two leaders in term " + term);
  }

  void checkCommit(int groupId, long index, RaftLog.Entry entry) {
    List<RaftLog.Entry> committed = getGroup(groupId).committed;
    if (index > committed.size()) {
      committed.add(entry);
    }
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        committed.get((int) index - 1).equals(entry),
        () -> "group " + groupId + " committed two entries at index " + index);
  }

  private Group getGroup(int groupId) {
    return Objects.requireNonNull(groups.get(groupId));
  }

  private Disk getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, id -> new Disk());
  }
}
