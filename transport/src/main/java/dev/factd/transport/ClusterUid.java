package dev.factd.transport;

import java.net.ProtocolException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Separates two clusters that have the same id and addresses, as after all founding nodes lost
 * their disks. Thread-safe.
 */
public final class ClusterUid {
  /** Far above the longest reconnection backoff, so a running node never expires. */
  private static final long FOREIGN_NODE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Integer, Long> refusalNanosByNode = new ConcurrentHashMap<>();
  private volatile long value;
  private volatile Set<Integer> founderIds = Set.of();

  /** Returns 0 until the uid is known. */
  public long getValue() {
    return value;
  }

  /** Ignores 0. */
  public void learnValue(long learned) {
    if (learned != 0) {
      value = learned;
    }
  }

  /** Until the uid is known, these nodes may be founding a cluster, and no other may interfere. */
  public void setFounderIds(Set<Integer> nodeIds) {
    founderIds = Set.copyOf(nodeIds);
  }

  /** Returns the nodes of an existing cluster that were recently refused, as no founders. */
  public Set<Integer> listForeignNodeIds() {
    refusalNanosByNode
        .values()
        .removeIf(refusalNanos -> System.nanoTime() - refusalNanos > FOREIGN_NODE_EXPIRY_NANOS);
    return new TreeSet<>(refusalNanosByNode.keySet());
  }

  /** Returns whether a node that reports {@code peerUid} may send messages to this one. */
  boolean isAdmitted(int peerId, long peerUid) {
    long expected = value;
    return peerUid == 0
        || peerUid == expected
        || (expected == 0 && (founderIds.isEmpty() || founderIds.contains(peerId)));
  }

  /** Call for every message, because the uid may have been learned since the handshake. */
  void verifyPeer(Hello hello) throws ProtocolException {
    if (isAdmitted(hello.senderId(), hello.clusterUid())) {
      return;
    }
    long expected = value;
    if (expected != 0) {
      throw new ProtocolException(
          String.format(
              Locale.ROOT,
              "the peer has cluster uid %d, expected %d: one of the two clusters was founded again on empty disks",
              hello.clusterUid(),
              expected));
    }
    refusalNanosByNode.put(hello.senderId(), System.nanoTime());
    throw new ProtocolException(
        String.format(
            Locale.ROOT,
            "node %d belongs to an existing cluster, but is not in --nodes; to join it without another founding node, use --address",
            hello.senderId()));
  }
}
