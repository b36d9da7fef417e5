package dev.factd.source;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.EvidenceRecord;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces all evidence with some prefixes, in any number of writes, for a snapshot or a TRUNCATE.
 * Guards keep the facts that read them from being VALID until the last write. If the source fails
 * before that, the guards and the position stay, so the next session repeats the reload.
 */
final class PrefixReload {
  /** Covers the sweep and the compaction that follow the deletes. */
  private static final Duration SHORTAGE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final FactdClient client;
  private final FencedWriter writer;
  private final ReloadGuards guards;
  private final Position position;
  // By prefix, the last revision before its new rows. A record that is not newer is gone.
  private final Map<String, Long> startRevisions = new HashMap<>();
  private ChangeSet chunk = new ChangeSet();
  private ChangeSet sentChunk = new ChangeSet();
  private boolean hasOldRecords;

  /** {@code position} is the source's until the reload has finished. */
  PrefixReload(FactdClient client, FencedWriter writer, ReloadGuards guards, Position position) {
    this.client = client;
    this.writer = writer;
    this.guards = guards;
    this.position = position;
  }

  /**
   * Starts to replace {@code prefixes}. For one that is included already, it starts again. With
   * {@code deletesFirst}, it deletes their records, since a new version enlarges a record.
   */
  void addPrefixes(List<String> prefixes, boolean deletesFirst) throws InterruptedException {
    prefixes.forEach(prefix -> guards.setGuard(chunk, prefix));
    flushChunk();
    prefixes.forEach(prefix -> startRevisions.put(prefix, Long.MAX_VALUE));
    // A new version makes the readers STALE. Its equal value later spares their functions a run.
    for (Iterator<EvidenceRecord> records = scanPrefixes(client, prefixes); records.hasNext(); ) {
      EvidenceRecord record = records.next();
      if (findPrefix(prefixes, record.getKey()) != null) {
        hasOldRecords = true;
        setValue(record.getKey(), deletesFirst ? null : record.getValue());
      }
    }
    flushChunk();
    prefixes.forEach(prefix -> startRevisions.put(prefix, writer.getLastRevision()));
  }

  boolean hasPrefix(String prefix) {
    return startRevisions.containsKey(prefix);
  }

  /** Returns the changes that have not been sent. */
  ChangeSet getChunk() {
    return chunk;
  }

  void setValue(String key, @Nullable ByteString value) throws InterruptedException {
    chunk.setValue(key, value);
    if (chunk.isFull()) {
      sendChunk();
    }
  }

  /** Deletes the rows that are gone. Call it after the last row. */
  void deleteOldRecords() throws InterruptedException {
    flushChunk();
    deleteUnreloadedRecords();
  }

  /** No write may be running. */
  private void deleteUnreloadedRecords() throws InterruptedException {
    if (!hasOldRecords) {
      return;
    }
    Collection<String> prefixes = startRevisions.keySet();
    ChangeSet deletes = new ChangeSet();
    for (Iterator<EvidenceRecord> records = scanPrefixes(client, prefixes); records.hasNext(); ) {
      EvidenceRecord record = records.next();
      String prefix = findPrefix(prefixes, record.getKey());
      if (prefix != null
          && record.getVersion() <= Objects.requireNonNull(startRevisions.get(prefix))) {
        deletes.setValue(record.getKey(), null);
      }
      if (deletes.isFull()) {
        writer.startWrite(deletes, position, FencedWriter.Mode.RELOAD);
        deletes = new ChangeSet();
      }
    }
    writer.startWrite(deletes, position, FencedWriter.Mode.RELOAD);
    writer.awaitWrite();
  }

  /** One write has {@code changes}, and lifts the guards. */
  void finishReload(ChangeSet changes, Position endPosition) throws InterruptedException {
    startRevisions.keySet().forEach(prefix -> guards.liftGuard(changes, prefix));
    writer.startWrite(changes, endPosition, FencedWriter.Mode.IMMEDIATE);
    writer.awaitWrite();
  }

  private void sendChunk() throws InterruptedException {
    awaitChunk();
    writer.startWrite(chunk, position, FencedWriter.Mode.RELOAD);
    sentChunk = chunk;
    chunk = new ChangeSet();
  }

  /**
   * Waits for the last chunk. If the old and the new rows do not fit together, it deletes the old
   * ones early, which costs their readers a run.
   */
  void awaitChunk() throws InterruptedException {
    try {
      writer.awaitWrite();
    } catch (MemoryShortageException _) {
      deleteUnreloadedRecords();
      resendChunk();
    }
  }

  private void resendChunk() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SHORTAGE_TIMEOUT.toNanos();
    while (true) {
      try {
        writer.startWrite(sentChunk, position, FencedWriter.Mode.RELOAD);
        writer.awaitWrite();
        return;
      } catch (MemoryShortageException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          // The next session repeats the reload, and checks whether the tables have shrunk.
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  void flushChunk() throws InterruptedException {
    sendChunk();
    awaitChunk();
  }

  /** A scan visits all evidence whatever its prefix, so one serves all prefixes. */
  static Iterator<EvidenceRecord> scanPrefixes(FactdClient client, Collection<String> prefixes) {
    return client.scanEvidence(prefixes.stream().reduce(Strings::commonPrefix).orElseThrow());
  }

  static @Nullable String findPrefix(Collection<String> prefixes, String key) {
    for (String prefix : prefixes) {
      if (key.startsWith(prefix)) {
        return prefix;
      }
    }
    return null;
  }
}
