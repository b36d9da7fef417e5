package dev.factd.transport.incarnation;

import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A process's {@link IncarnationTable} at one instant. Nobody modifies the collections.
 *
 * @param incarnations the greatest known incarnation by node id. It has {@code sender} only after a
 *     peer has reached that process at its node's address.
 * @param unstoredNodeIds the keys of {@code incarnations} whose entries are not yet durable
 */
public record Announcement(
    Incarnation sender, Map<Integer, Incarnation> incarnations, Set<Integer> unstoredNodeIds) {
  private static final int HEADER_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int ENTRY_BYTES = Integer.BYTES + 3 * Long.BYTES + 1;

  /** Leaves room for the nodes that are removed before a table learns of their removal. */
  public static final int MAX_BYTES =
      HEADER_BYTES + 2 * IncarnationTable.PRUNING_THRESHOLD * ENTRY_BYTES;

  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + incarnations.size() * ENTRY_BYTES);
    putIncarnation(output, sender).putInt(incarnations.size());
    incarnations.forEach(
        (nodeId, incarnation) ->
            putIncarnation(output.putInt(nodeId), incarnation)
                .put((byte) (unstoredNodeIds.contains(nodeId) ? 1 : 0)));
    return output.array();
  }

  /** Reads one announcement, and leaves the position of {@code input} after it. */
  public static Announcement decode(ByteBuffer input) throws ProtocolException {
    try {
      Incarnation sender = getIncarnation(input);
      Map<Integer, Incarnation> incarnations = new TreeMap<>();
      Set<Integer> unstoredNodeIds = new HashSet<>();
      for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
        int nodeId = input.getInt();
        incarnations.put(nodeId, getIncarnation(input));
        if (input.get() != 0) {
          unstoredNodeIds.add(nodeId);
        }
      }
      return new Announcement(sender, incarnations, unstoredNodeIds);
    } catch (BufferUnderflowException _) {
      throw new ProtocolException("the table of incarnations is truncated");
    }
  }

  private static ByteBuffer putIncarnation(ByteBuffer output, Incarnation incarnation) {
    return output
        .putLong(incarnation.processId().getMostSignificantBits())
        .putLong(incarnation.processId().getLeastSignificantBits())
        .putLong(incarnation.generation());
  }

  private static Incarnation getIncarnation(ByteBuffer input) {
    UUID processId = new UUID(input.getLong(), input.getLong());
    return new Incarnation(input.getLong(), processId);
  }
}
