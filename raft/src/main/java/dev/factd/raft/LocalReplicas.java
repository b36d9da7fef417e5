package dev.factd.raft;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.raft.storage.GroupStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The replicas of one node and their files, whichever Raft implementation runs them. Any thread may
 * call any method.
 */
public abstract class LocalReplicas<G extends LocalReplicas.Group>
    implements ConsensusFactory, AutoCloseable {
  /** The life cycle of one replica. */
  public interface Group {
    ConsensusGroup getConsensusGroup();

    /**
     * Stops without blocking, and completes once the files are released. Only the first call
     * counts.
     */
    CompletableFuture<Void> stop();

    boolean isStopped();

    long getSyncWaitNanos();
  }

  private final Path dataDirectory;
  private final RecoveryOverride startOverride;
  private final Consumer<Throwable> fatalErrorHandler;
  protected final Map<Integer, G> groups = new ConcurrentHashMap<>();
  private final Set<Integer> quarantinedGroupIds = ConcurrentHashMap.newKeySet();
  private volatile IntPredicate isNodeIgnored = _ -> false;

  // Guarded by this.
  private final Set<Integer> newGroupIds = new HashSet<>();
  private final Set<Integer> neverOpenedGroupIds = new HashSet<>();
  private final Set<Integer> refoundableGroupIds = new HashSet<>();
  private final Map<Integer, RecoveryOverride> nextOverrides = new HashMap<>();
  private CompletableFuture<Void> deletion = CompletableFuture.completedFuture(null);
  private boolean isClosed;

  protected LocalReplicas(
      Path dataDirectory, RecoveryOverride startOverride, Consumer<Throwable> fatalErrorHandler) {
    this.dataDirectory = dataDirectory;
    this.startOverride = startOverride;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Creates a replica that opens its files once {@code predecessor} has completed. */
  protected abstract G startGroup(
      GroupDefinition definition, RecoveryOverride override, CompletableFuture<?> predecessor);

  protected abstract Executor getBackgroundThreads();

  @Override
  public synchronized ConsensusGroup openGroup(
      int groupId,
      CommittedMembers knownMembers,
      int preferredLeader,
      StateMachine stateMachine,
      Executor executor) {
    G previous = groups.get(groupId);
    if (isClosed || (previous != null && !previous.isStopped())) {
      throw new IllegalStateException(
          "cannot open group " + groupId + (isClosed ? " after close" : " twice"));
    }
    // The operator's overrides concern the files at the start, not a replica that moves here later.
    boolean isNewReplica = previous != null || newGroupIds.contains(groupId);
    RecoveryOverride defaultOverride = isNewReplica ? RecoveryOverride.NONE : startOverride;
    RecoveryOverride override = nextOverrides.remove(groupId);
    if (groupId == 0 && listStoredGroupIds().stream().anyMatch(id -> id != 0)) {
      // Only an epoch of the root group makes the dependents of a shard's lost facts stale.
      override = defaultOverride.requireEpoch();
    }
    G group =
        startGroup(
            new GroupDefinition(
                groupId,
                knownMembers,
                preferredLeader,
                stateMachine,
                executor,
                neverOpenedGroupIds.remove(groupId),
                refoundableGroupIds.remove(groupId)),
            override == null ? defaultOverride : override,
            previous == null ? deletion : previous.stop());
    groups.put(groupId, group);
    return group.getConsensusGroup();
  }

  @Override
  public synchronized void deleteGroup(int groupId) {
    if (groups.containsKey(groupId)) {
      throw new IllegalStateException("cannot delete group " + groupId + ", which was opened");
    }
    // The recovered layout may lack the move that brought the only surviving copy here.
    queueRemoval(groupId, startOverride.isActive());
  }

  @Override
  public synchronized void quarantineGroup(int groupId) {
    G previous = groups.remove(groupId);
    if (previous != null) {
      deletion = CompletableFuture.allOf(deletion, previous.stop());
    }
    queueRemoval(groupId, true);
  }

  private void queueRemoval(int groupId, boolean shouldKeepCopy) {
    newGroupIds.add(groupId);
    deletion =
        deletion.thenRunAsync(() -> removeFiles(groupId, shouldKeepCopy), getBackgroundThreads());
  }

  @Override
  public synchronized void markNewGroup(int groupId) {
    newGroupIds.add(groupId);
    neverOpenedGroupIds.add(groupId);
    ignoreDamagedCopies(groupId);
  }

  @Override
  public synchronized void ignoreDamagedCopies(int groupId) {
    refoundableGroupIds.add(groupId);
  }

  @Override
  public List<Integer> listStoredGroupIds() {
    try {
      return GroupStorage.listGroupIds(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void forceMembersAtOpen(int groupId, Set<Integer> survivorIds) {
    long clockMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    nextOverrides.put(groupId, new RecoveryOverride(false, survivorIds, clockMicros));
  }

  private void removeFiles(int groupId, boolean shouldKeepCopy) {
    try {
      if (shouldKeepCopy) {
        GroupStorage.quarantineGroup(dataDirectory, groupId);
        if (GroupStorage.hasQuarantinedCopy(dataDirectory, groupId)) {
          quarantinedGroupIds.add(groupId);
        }
      } else {
        GroupStorage.delete(dataDirectory, groupId);
      }
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
    }
  }

  /** Returns how long the oldest unfinished sync of a log has been running, or 0. */
  public long getSyncWaitNanos() {
    return groups.values().stream().mapToLong(Group::getSyncWaitNanos).max().orElse(0);
  }

  /** Returns whether a leader has recently stepped down because its entries were lost. */
  public abstract boolean hasLostEntries();

  /** Drops all later messages from and to the nodes whose ids match {@code condition}. */
  public void ignoreNodes(IntPredicate condition) {
    isNodeIgnored = condition;
  }

  /**
   * Sets the most shard replicas that any node of the cluster has. All nodes must get the same
   * value, because a follower's timeout must match its leader's heartbeat interval.
   */
  public void setMaxReplicaCount(int replicaCount) {}

  /** Stops all replicas and waits for that. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      deletion.join();
    }
    groups.values().stream().map(group -> group.stop()).toList().forEach(CompletableFuture::join);
  }

  protected final boolean isIgnored(int nodeId) {
    return isNodeIgnored.test(nodeId);
  }

  protected final boolean isQuarantined(int groupId) {
    return quarantinedGroupIds.contains(groupId);
  }
}
