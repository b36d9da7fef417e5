package dev.factd.transport.incarnation;

import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides which process counts as each node. A suspended process may resume after another has
 * replaced it. It has not restarted, so it would vote and answer without the entries that its
 * successor has acknowledged. Thread-safe, with no I/O or clock. See journal/incarnations.md.
 *
 * <ol>
 *   <li>A node records the incarnation that answers at a peer's address, and drops the messages of
 *       all lesser ones.
 *   <li>Every message carries its sender's table, which the receiver merges first. So whoever
 *       counts a reply, or rejoins through one, knows every fence that its sender knew.
 *   <li>A restarted replica asks only the peers that {@link #isStoredBy have stored} its
 *       incarnation. Those whose replies let it count intersect every majority of its predecessor.
 *   <li>A round of replies is repeated if {@link #getFenceCount} changes before it completes.
 *   <li>A process that hears of a greater incarnation of its own node raises its generation if it
 *       cannot have counted yet. Otherwise it is replaced.
 * </ol>
 */
public final class IncarnationTable {
  /** A table with more entries drops those of former nodes. It is twice the largest cluster. */
  static final int PRUNING_THRESHOLD = 2048;

  /** The disk and the process. Methods are called under the table's lock, and must not block. */
  public interface Host {
    /** Makes {@code state} durable, and then runs {@code onStored}. One write runs at a time. */
    void storeState(Announcement state, Runnable onStored);

    /** Another process runs as this node, and that is stored. This one should exit. */
    void onReplaced();
  }

  private final int nodeId;
  private final Host host;
  private final Map<Integer, Incarnation> incarnations;
  private final Set<Integer> confirmedPeerIds = new HashSet<>();
  private Map<Integer, Incarnation> storedIncarnations;
  private Set<Integer> formerNodeIds = Set.of();
  private Incarnation ownIncarnation;
  private boolean isGenerationFinal;
  private boolean isStoring;

  private volatile boolean isReplaced;
  private volatile long fenceCount;
  private volatile Announcement announcement;

  /**
   * @param candidate has a random process id. Its generation is only a first guess, for which the
   *     wall clock serves well; no promise depends on it.
   * @param storedIncarnations the content of the disk, which may be old or empty
   */
  public IncarnationTable(
      int nodeId, Incarnation candidate, Map<Integer, Incarnation> storedIncarnations, Host host) {
    this.nodeId = nodeId;
    this.host = host;
    this.storedIncarnations = storedIncarnations;
    incarnations = new TreeMap<>(storedIncarnations);
    ownIncarnation = candidate;
    compareOwnIncarnation();
    announcement = createAnnouncement();
  }

  /** Returns what must precede or accompany a message. It is the same object until a change. */
  public Announcement getAnnouncement() {
    return announcement;
  }

  /** Returns a number that grows before a message that reports a new fence is delivered. */
  public long getFenceCount() {
    return fenceCount;
  }

  /** Learns the fences of a peer. Call it before {@link #isAdmitted}. */
  public synchronized void mergeAnnouncement(int senderId, Announcement received) {
    mergeIncarnations(received.incarnations());
    if (ownIncarnation.equals(received.incarnations().get(nodeId))
        && !received.unstoredNodeIds().contains(nodeId)
        && isAdmitted(senderId, received.sender())) {
      confirmedPeerIds.add(senderId);
    }
  }

  /**
   * Records a process that has answered at the address of {@code peerId}. One that only connects to
   * this node, such as a stray copy on another port, must not fence the running process.
   */
  public synchronized void recordProcess(int peerId, Incarnation incarnation) {
    mergeIncarnations(Map.of(peerId, incarnation));
  }

  /** Returns whether {@code incarnation} is the greatest recorded one of {@code peerId}. */
  public boolean isRecorded(int peerId, Incarnation incarnation) {
    return incarnation.equals(announcement.incarnations().get(peerId));
  }

  /** Returns whether a message may be delivered: neither its sender nor this process is fenced. */
  public boolean isAdmitted(int senderId, Incarnation sender) {
    Incarnation greatest = announcement.incarnations().get(senderId);
    return !isReplaced
        && (greatest == null
            || greatest.processId().equals(sender.processId())
            || greatest.compareTo(sender) < 0);
  }

  /** Returns whether {@code peerId} has durably fenced all predecessors of this process. */
  public synchronized boolean isStoredBy(int peerId) {
    return confirmedPeerIds.contains(peerId);
  }

  /** Call it before this process counts without any peer, as the only voter or by an override. */
  public synchronized void finalizeGeneration() {
    isGenerationFinal = true;
  }

  /** Sets the nodes that have left the cluster for ever, whose entries may be dropped. */
  public synchronized void setFormerNodeIds(Set<Integer> nodeIds) {
    formerNodeIds = Set.copyOf(nodeIds);
  }

  private void mergeIncarnations(Map<Integer, Incarnation> candidates) {
    boolean isChanged = false;
    for (Map.Entry<Integer, Incarnation> entry : candidates.entrySet()) {
      Incarnation known = incarnations.get(entry.getKey());
      if (known == null
          ? !formerNodeIds.contains(entry.getKey())
          : known.compareTo(entry.getValue()) < 0) {
        incarnations.put(entry.getKey(), entry.getValue());
        // The new process may have another disk.
        confirmedPeerIds.remove(entry.getKey());
        isChanged = true;
      }
    }
    if (!isChanged) {
      return;
    }
    if (incarnations.size() > PRUNING_THRESHOLD) {
      incarnations.keySet().removeAll(formerNodeIds);
    }
    compareOwnIncarnation();
    // In this order, a round that starts with the new count gets no reply of a fenced process.
    announcement = createAnnouncement();
    long previousCount = fenceCount;
    fenceCount = previousCount + 1;
    storeChanges();
  }

  private void compareOwnIncarnation() {
    Incarnation greatest = incarnations.get(nodeId);
    if (greatest == null || greatest.compareTo(ownIncarnation) < 0) {
      return;
    }
    if (greatest.equals(ownIncarnation)) {
      isGenerationFinal = true;
    } else if (isGenerationFinal) {
      isReplaced = true;
    } else {
      ownIncarnation = new Incarnation(greatest.generation() + 1, ownIncarnation.processId());
    }
  }

  private Announcement createAnnouncement() {
    Set<Integer> unstoredNodeIds = new HashSet<>();
    incarnations.forEach(
        (id, incarnation) -> {
          if (!incarnation.equals(storedIncarnations.get(id))) {
            unstoredNodeIds.add(id);
          }
        });
    return new Announcement(
        ownIncarnation, Collections.unmodifiableMap(new TreeMap<>(incarnations)), unstoredNodeIds);
  }

  private void storeChanges() {
    if (isStoring) {
      return;
    }
    Announcement state = announcement;
    if (!state.unstoredNodeIds().isEmpty()) {
      isStoring = true;
      host.storeState(state, () -> handleStoredState(state));
    } else if (isReplaced) {
      host.onReplaced();
    }
  }

  private synchronized void handleStoredState(Announcement state) {
    isStoring = false;
    storedIncarnations = state.incarnations();
    announcement = createAnnouncement();
    storeChanges();
  }
}
