package dev.factd.core.index;

import org.jspecify.annotations.Nullable;

/**
 * The changed keys of a node's revisions, as one linked list for all its replicas. Each replica
 * keeps its own position, so a revision costs a follower no hand-off. The node loop writes, and any
 * thread may read.
 */
public final class ChangeQueue {
  /** One revision. It is garbage once every replica has passed it. */
  static final class Node {
    final long revision;
    final long[] hashes;

    /** The estimated heap of the nodes up to and including this one. */
    final long totalBytes;

    volatile @Nullable Node next;

    Node(long revision, long[] hashes, long totalBytes) {
      this.revision = revision;
      this.hashes = hashes;
      this.totalBytes = totalBytes;
    }
  }

  private static final int NODE_BYTES = 64;

  private volatile Node last = new Node(0, new long[0], 0);

  /** Call once the evidence table has applied the revision. */
  public void addRevision(long revision, long[] changedHashes) {
    long byteCount = NODE_BYTES + (long) Long.BYTES * changedHashes.length;
    Node node = new Node(revision, changedHashes, last.totalBytes + byteCount);
    last.next = node;
    last = node;
  }

  Node getLast() {
    return last;
  }
}
