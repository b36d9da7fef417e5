package dev.factd.server.backup;

import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives all nodes of a restore the same base version: the highest of all their proposals. A
 * proposal must be durable before it is sent. Thread-safe.
 */
final class BaseVersionAgreement {
  /** A node's proposal, or the agreed base version if {@code isFinal} is set. */
  record Vote(long version, boolean isFinal) {
    byte[] encode() {
      return ByteBuffer.allocate(Long.BYTES + 1)
          .putLong(version)
          .put((byte) (isFinal ? 1 : 0))
          .array();
    }

    static Vote decode(byte[] payload) {
      ByteBuffer buffer = ByteBuffer.wrap(payload);
      return new Vote(buffer.getLong(), buffer.get() != 0);
    }
  }

  private final Set<Integer> nodeIds;
  private final Map<Integer, Long> proposals = new HashMap<>();
  private Vote vote;

  BaseVersionAgreement(Set<Integer> nodeIds, int ownNodeId, Vote ownVote) {
    this.nodeIds = nodeIds;
    vote = ownVote;
    addVote(ownNodeId, ownVote);
  }

  synchronized void addVote(int nodeId, Vote received) {
    if (vote.isFinal()) {
      return;
    }
    if (received.isFinal()) {
      vote = received;
    } else if (nodeIds.contains(nodeId)) {
      proposals.put(nodeId, received.version());
      if (getMissingNodeIds().isEmpty()) {
        vote = new Vote(Collections.max(proposals.values()), true);
      }
    }
  }

  synchronized Vote getVote() {
    return vote;
  }

  synchronized Set<Integer> getMissingNodeIds() {
    return new TreeSet<>(Sets.difference(nodeIds, proposals.keySet()));
  }
}
