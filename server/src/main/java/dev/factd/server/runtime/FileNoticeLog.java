package dev.factd.server.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.core.api.NoticeLog;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A notice log in unsynced scratch files. A disk error is an UncheckedIOException. Thread-safe. */
final class FileNoticeLog implements NoticeLog {
  static final int DEFAULT_SEGMENT_BYTES = 16 << 20;

  private final Path directory;
  private final String filePrefix;
  private final int segmentBytes;

  /** In version order. None is empty, and only the first has trimmed chunks. */
  private final Deque<NoticeSegment> segments = new ArrayDeque<>();

  private long createdSegmentCount;
  private long byteCount;

  FileNoticeLog(Path directory, String filePrefix, int segmentBytes) {
    this.directory = directory;
    this.filePrefix = filePrefix;
    this.segmentBytes = segmentBytes;
  }

  @Override
  public synchronized void appendChunk(long lastVersion, byte[] chunk) {
    NoticeSegment segment = segments.peekLast();
    checkArgument(
        segment == null || lastVersion > segment.getLastVersion(),
        "lastVersion %s does not increase",
        lastVersion);
    if (segment == null || segment.getFileSize() >= segmentBytes) {
      segment = new NoticeSegment(directory.resolve(filePrefix + "-" + createdSegmentCount++));
      segments.add(segment);
    }
    segment.appendChunk(lastVersion, chunk);
    byteCount += chunk.length;
  }

  @Override
  public synchronized byte @Nullable [] readChunkAfter(long version) {
    for (NoticeSegment segment : segments) {
      byte[] chunk = segment.readChunkAfter(version);
      if (chunk != null) {
        return chunk;
      }
    }
    return null;
  }

  /** The last segment stays until it is full, so that a trim seldom deletes a file. */
  @Override
  public synchronized void trimThrough(long version) {
    while (!segments.isEmpty()) {
      NoticeSegment first = segments.getFirst();
      byteCount -= first.trimThrough(version);
      if (first.getLastVersion() > version || segments.size() == 1) {
        return;
      }
      segments.removeFirst().deleteFile();
    }
  }

  @Override
  public synchronized long getByteCount() {
    return byteCount;
  }

  @Override
  public synchronized void destroy() {
    segments.forEach(NoticeSegment::deleteFile);
    segments.clear();
    byteCount = 0;
  }
}
