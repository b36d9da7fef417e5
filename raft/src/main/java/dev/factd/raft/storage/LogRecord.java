package dev.factd.raft.storage;

import java.nio.ByteBuffer;

/** A stored log entry. Nobody modifies {@code body} or its position, which is 0. */
public record LogRecord(long index, long term, byte type, ByteBuffer body) {
  public static final byte DATA = 2;
  public static final byte CONFIGURATION = 3;
}
