package dev.factd.raft;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.LogRecord;
import dev.factd.raft.storage.SegmentLog;
import dev.factd.raft.storage.SnapshotFile;
import dev.factd.raft.storage.StoredMembers;
import dev.factd.raft.storage.TermFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Converts between the files of a replica and the types of the Raft core. Reads block. */
final class StoredEntries {
  private StoredEntries() {}

  static LogRecord encodeEntry(Entry entry) {
    return entry.membership() != null
        ? StoredMembers.encodeConfiguration(entry.index(), entry.term(), entry.membership())
        : new LogRecord(
            entry.index(),
            entry.term(),
            LogRecord.DATA,
            ByteBuffer.wrap(requireNonNull(entry.payload())));
  }

  /** Stops at the entry that reaches {@code maxBytes}, and before one that has been deleted. */
  static List<Entry> readEntries(SegmentLog log, long firstIndex, long lastIndex, int maxBytes)
      throws IOException {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex; index <= lastIndex && byteCount < maxBytes; index++) {
      LogRecord record = log.getEntry(index);
      if (record == null) {
        break;
      }
      entries.add(decodeEntry(record));
      byteCount += entries.getLast().getByteCount();
    }
    return entries;
  }

  /** Summarizes files that were just opened. It empties a log that their snapshot supersedes. */
  static StoredState recoverState(GroupStorage storage) throws IOException {
    SegmentLog log = storage.log();
    TermFile terms = storage.terms();
    SnapshotFile file = storage.snapshots().getCurrent();
    SnapshotInfo snapshot = file == null ? null : describeSnapshot(file);
    if (snapshot != null && !continuesFrom(log, snapshot.position())) {
      long index = snapshot.position().index();
      if (!log.reset(index + 1)) {
        throw new IOException("cannot replace the log that snapshot " + index + " supersedes");
      }
      return new StoredState(
          terms.getTerm(), terms.getVotedFor(), snapshot, List.of(), index, List.of());
    }
    List<Entry> configurations = new ArrayList<>();
    for (long index : log.getConfigurationIndexes()) {
      LogRecord record = log.getEntry(index);
      if (record == null) {
        throw new IOException("cannot read the configuration at log index " + index);
      }
      configurations.add(decodeEntry(record));
    }
    return new StoredState(
        terms.getTerm(),
        terms.getVotedFor(),
        snapshot,
        List.copyOf(log.getTermStarts()),
        log.getLastLogIndex(),
        configurations);
  }

  static SnapshotInfo describeSnapshot(SnapshotFile file) {
    return new SnapshotInfo(
        new LogPosition(file.meta().getLastIncludedTerm(), file.getIndex()),
        StoredMembers.decodeMembership(file.meta()),
        file.fileBytes(),
        file.checksum());
  }

  private static boolean continuesFrom(SegmentLog log, LogPosition position) {
    if (log.getFirstLogIndex() > position.index()) {
      return true;
    }
    return log.getLastLogIndex() >= position.index()
        && log.getTermStarts().reversed().stream()
                .filter(start -> start.index() <= position.index())
                .findFirst()
                .orElseThrow()
                .term()
            == position.term();
  }

  private static Entry decodeEntry(LogRecord record) throws IOException {
    return switch (record.type()) {
      case LogRecord.DATA -> {
        byte[] payload = new byte[record.body().remaining()];
        record.body().get(0, payload);
        yield new Entry(record.term(), record.index(), payload, null);
      }
      case LogRecord.CONFIGURATION ->
          new Entry(record.term(), record.index(), null, StoredMembers.decodeConfiguration(record));
      default ->
          throw new IOException(
              "log entry " + record.index() + " has the unknown type " + record.type());
    };
  }
}
