package dev.factd.core.repair.input;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.table.LongTable;
import dev.factd.core.table.RowTable;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.InputWatch;
import dev.factd.core.wire.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * The off-heap edges from parked facts to the inputs that they wait for. An input's leader has one
 * watch for all its edges, and reports once when the input's fingerprint differs.
 */
public final class InputWatches {
  private static final int ROW_BYTES = 32;
  private static final int RESEND_PAGE_SIZE = 4096;

  // The fields of a watch, which is the head of its edges.
  private static final int INPUT_HASH = RowTable.FIRST_OFFSET;
  private static final int FINGERPRINT = 16;
  private static final int SHARD = 24;
  private static final int HAS_CHANGED = 28;

  // The fields of an edge.
  private static final int WATCH = RowTable.FIRST_OFFSET;
  private static final int READER = 12;
  private static final int NEXT_EDGE = 16;

  private final IntFunction<ShardMessage.Builder> openMessage;
  private final RowTable rows = new RowTable(ROW_BYTES);
  // Omits the watches that have changed.
  private final LongTable watchesByHash = new LongTable(0);
  private final Int2IntOpenHashMap countsByShard = new Int2IntOpenHashMap();
  private final IntArrayFIFOQueue changedWatches = new IntArrayFIFOQueue();
  private final BitSet restartedShards = new BitSet();
  private boolean hasShardMapChanged;
  private long resendCursor;

  /** {@code openMessage} returns the next message to a shard. */
  InputWatches(IntFunction<ShardMessage.Builder> openMessage) {
    this.openMessage = openMessage;
  }

  /** Returns a new edge, which precedes {@code nextEdge} among the edges of {@code reader}. */
  public int addEdge(int reader, RequestedInput input, int nextEdge) {
    long hash = input.ref.getHash();
    int watch = (int) watchesByHash.get(hash);
    if (watch != NO_ROW && rows.getLong(watch, FINGERPRINT) != input.fingerprint) {
      recordChange(hash, input.fingerprint);
      watch = NO_ROW;
    }
    if (watch == NO_ROW) {
      watch = rows.allocateRow();
      rows.setLong(watch, INPUT_HASH, hash);
      rows.setLong(watch, FINGERPRINT, input.fingerprint);
      rows.setInt(watch, SHARD, input.shard);
      watchesByHash.put(hash, watch);
      countsByShard.addTo(input.shard, 1);
      sendWatch(watch, input.fingerprint);
    }
    int edge = rows.allocateRow();
    rows.setInt(edge, WATCH, watch);
    rows.setInt(edge, READER, reader);
    rows.setInt(edge, NEXT_EDGE, nextEdge);
    rows.appendRow(watch, edge);
    return edge;
  }

  /** Removes {@code firstEdge} and the later edges of its reader. */
  public void removeEdges(int firstEdge) {
    for (int edge = firstEdge; edge != NO_ROW; ) {
      int watch = rows.getInt(edge, WATCH);
      int nextEdge = getNextEdge(edge);
      rows.freeRow(edge);
      if (rows.getNext(watch) == watch && rows.getByte(watch, HAS_CHANGED) == 0) {
        sendWatch(watch, InputFingerprints.NONE);
        endWatch(watch);
        rows.freeRow(watch);
      }
      edge = nextEdge;
    }
  }

  /** Returns an edge whose input has changed, until it is removed, or {@link RowTable#NO_ROW}. */
  public int findChangedEdge() {
    while (!changedWatches.isEmpty()) {
      int watch = changedWatches.firstInt();
      if (rows.getNext(watch) != watch) {
        return rows.getNext(watch);
      }
      rows.freeRow(changedWatches.dequeueInt());
    }
    return NO_ROW;
  }

  public int getReader(int edge) {
    return rows.getInt(edge, READER);
  }

  public int getNextEdge(int edge) {
    return rows.getInt(edge, NEXT_EDGE);
  }

  public long getInputHash(int edge) {
    return rows.getLong(rows.getInt(edge, WATCH), INPUT_HASH);
  }

  public int getInputShard(int edge) {
    return rows.getInt(rows.getInt(edge, WATCH), SHARD);
  }

  public boolean isInputFailed(int edge) {
    return InputFingerprints.isFailed(rows.getLong(rows.getInt(edge, WATCH), FINGERPRINT));
  }

  /** Whether some readers of a changed input may still be parked. */
  boolean hasChanges() {
    return !changedWatches.isEmpty();
  }

  boolean hasWatches(int shard) {
    return countsByShard.get(shard) > 0;
  }

  /** Applies the reply to a request. A commit, or a part of one, has no fingerprint. */
  void recordUpdate(long inputHash, InputUpdate update) {
    int watch = (int) watchesByHash.get(inputHash);
    long fingerprint =
        update.getFingerprint() == InputFingerprints.NONE
            ? update.getStatusValue()
            : update.getFingerprint();
    if (watch != NO_ROW && rows.getLong(watch, FINGERPRINT) != fingerprint) {
      recordChange(inputHash, fingerprint);
    }
  }

  void recordChange(long inputHash, long fingerprint) {
    int watch = (int) watchesByHash.get(inputHash);
    if (watch != NO_ROW) {
      rows.setLong(watch, FINGERPRINT, fingerprint);
      rows.setByte(watch, HAS_CHANGED, 1);
      endWatch(watch);
      changedWatches.enqueue(watch);
    }
  }

  private void endWatch(int watch) {
    watchesByHash.remove(rows.getLong(watch, INPUT_HASH));
    countsByShard.addTo(rows.getInt(watch, SHARD), -1);
  }

  /** The shard's leader has lost the watches. */
  void onSessionStart(int shard) {
    if (hasWatches(shard)) {
      restartedShards.set(shard);
      resendCursor = 0;
    }
  }

  /** A hash does not determine the shard, so every reader must request its input again. */
  void onShardMapChange() {
    hasShardMapChanged = true;
    resendCursor = 0;
  }

  /** If so, {@code shard} may lack some watches, and would not report their changes. */
  boolean isResending(int shard) {
    return hasShardMapChanged || restartedShards.get(shard);
  }

  void resendWatches() {
    if (restartedShards.isEmpty() && !hasShardMapChanged) {
      return;
    }
    LongArrayList hashes = new LongArrayList();
    resendCursor = watchesByHash.collectPage(resendCursor, RESEND_PAGE_SIZE, hashes);
    for (long hash : hashes) {
      int watch = (int) watchesByHash.get(hash);
      if (hasShardMapChanged) {
        sendWatch(watch, InputFingerprints.NONE);
        recordChange(hash, rows.getLong(watch, FINGERPRINT));
      } else if (restartedShards.get(rows.getInt(watch, SHARD))) {
        sendWatch(watch, rows.getLong(watch, FINGERPRINT));
      }
    }
    if (resendCursor == 0) {
      restartedShards.clear();
      hasShardMapChanged = false;
    }
  }

  private void sendWatch(int watch, long fingerprint) {
    openMessage
        .apply(rows.getInt(watch, SHARD))
        .addWatches(
            InputWatch.newBuilder()
                .setFactHash(rows.getLong(watch, INPUT_HASH))
                .setFingerprint(fingerprint));
  }
}
