package dev.factd.raft;

import java.nio.ByteBuffer;

/** A message of a snapshot transfer. */
sealed interface ChunkMessage {
  record Request(long callId, long snapshotIndex, long offset, int maxBytes)
      implements ChunkMessage {}

  record Response(long callId, ByteBuffer data) implements ChunkMessage {}
}
