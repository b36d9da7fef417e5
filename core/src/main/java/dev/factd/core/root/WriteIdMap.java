package dev.factd.core.root;

import dev.factd.protocol.WriteId;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map from the client and sequence of a write to a value. Consecutive sequences share a block, so
 * the writes of a batch need few searches and cache lines. Not thread-safe.
 */
final class WriteIdMap<V> {
  private static final int BLOCK_SIZE = 32;

  private static final class Block {
    final long clientId;
    final long number;
    final @Nullable Object[] values = new Object[BLOCK_SIZE];
    int size;

    Block(long clientId, long number) {
      this.clientId = clientId;
      this.number = number;
    }
  }

  private final Long2ObjectOpenHashMap<Block> blocks = new Long2ObjectOpenHashMap<>();
  // Null, or one of blocks.
  private @Nullable Block lastBlock;

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  @SuppressWarnings("unchecked") // Only put stores values.
  @Nullable V get(WriteId id) {
    Block block = findBlock(id);
    return block == null ? null : (V) block.values[getIndex(id)];
  }

  void put(WriteId id, V value) {
    Block block = findBlock(id);
    if (block == null) {
      block = new Block(id.getClientId(), getBlockNumber(id));
      blocks.put(WriteHistory.hashPair(block.clientId, block.number), block);
      lastBlock = block;
    }
    block.size += block.values[getIndex(id)] == null ? 1 : 0;
    block.values[getIndex(id)] = value;
  }

  @Nullable V remove(WriteId id) {
    V value = get(id);
    Block block = lastBlock;
    if (value != null && block != null) {
      block.values[getIndex(id)] = null;
      if (--block.size == 0) {
        blocks.remove(WriteHistory.hashPair(block.clientId, block.number));
        lastBlock = null;
      }
    }
    return value;
  }

  /** Sets {@link #lastBlock} to the result. */
  private @Nullable Block findBlock(WriteId id) {
    Block block = lastBlock;
    if (block == null || block.clientId != id.getClientId() || block.number != getBlockNumber(id)) {
      block =
          isEmpty()
              ? null
              : blocks.get(WriteHistory.hashPair(id.getClientId(), getBlockNumber(id)));
      lastBlock = block;
    }
    return block;
  }

  private static long getBlockNumber(WriteId id) {
    return id.getSequence() & -BLOCK_SIZE;
  }

  private static int getIndex(WriteId id) {
    return (int) id.getSequence() & (BLOCK_SIZE - 1);
  }
}
