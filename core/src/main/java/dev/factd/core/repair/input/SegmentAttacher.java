package dev.factd.core.repair.input;

import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.fact.SegmentTransfer;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.SegmentCursor;
import dev.factd.core.wire.ShardMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds the closure segments of a commit to the {@code message} that carries it. */
record SegmentAttacher(
    SegmentStore segments, ShardChannels.Channel channel, ShardMessage.Builder message) {
  /**
   * Attaches all segments of {@code record}, or else the requested {@code part} of them, and names
   * the next part in {@code update}. Returns the {@code transfer} to pass for that part.
   */
  @Nullable SegmentTransfer attachSegments(
      FactRecord record,
      @Nullable SegmentTransfer transfer,
      SegmentCursor part,
      InputUpdate.Builder update) {
    if (attachAllSegments(record.getListedClosure())) {
      return null;
    }
    long version = record.getVersion();
    SegmentTransfer current =
        transfer != null && transfer.getFactVersion() == version
            ? transfer
            : new SegmentTransfer(segments, record);
    int nextIndex =
        current.visitPart(
            part.getFactVersion() == version ? part.getIndex() : 0,
            (segmentId, encoding) -> {
              update.addSegmentIds(segmentId);
              attachSegment(segmentId, encoding);
            });
    if (nextIndex != SegmentTransfer.END) {
      update.setNextPart(SegmentCursor.newBuilder().setFactVersion(version).setIndex(nextIndex));
    }
    return current;
  }

  /**
   * Attaches the segments that the message lacks, unless they exceed one part. Records that share a
   * wide closure thus read it once for each message.
   */
  boolean attachAllSegments(Closure closure) {
    Map<Long, byte[]> missing = new LinkedHashMap<>();
    long[] byteCount = {0};
    segments.visitSegments(
        closure,
        segmentId ->
            byteCount[0] <= SegmentTransfer.PART_BYTES
                && !message.containsSegments(segmentId)
                && !missing.containsKey(segmentId),
        (segmentId, encoding) -> {
          missing.put(segmentId, encoding);
          byteCount[0] += encoding.length;
        });
    if (byteCount[0] > SegmentTransfer.PART_BYTES) {
      return false;
    }
    missing.forEach(this::attachSegment);
    return true;
  }

  private void attachSegment(long segmentId, byte[] encoding) {
    if (!message.containsSegments(segmentId)) {
      channel.addBytes(encoding.length);
      message.putSegments(segmentId, UnsafeByteOperations.unsafeWrap(encoding));
    }
  }
}
