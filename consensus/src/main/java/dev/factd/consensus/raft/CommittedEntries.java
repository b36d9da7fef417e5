package dev.factd.consensus.raft;

import java.util.List;

/** Hands out each committed entry once and in order, from the memory or the disk. */
final class CommittedEntries {
  static final int READER_ID = -1;

  private final RaftLog log;
  private final RaftOutput output;

  // Invariant: log.getBaseIndex() <= takenIndex <= log.getCommitIndex().
  private long takenIndex;
  private boolean isReading;
  private List<Entry> readEntries = List.of();

  CommittedEntries(RaftLog log, RaftOutput output) {
    this.log = log;
    this.output = output;
    takenIndex = log.getBaseIndex();
  }

  long getTakenIndex() {
    return takenIndex;
  }

  List<Entry> takeEntries(int maxBytes) {
    List<Entry> entries = readEntries;
    readEntries = List.of();
    if (entries.isEmpty() && !isReading && takenIndex < log.getCommitIndex()) {
      if (takenIndex + 1 >= log.getFirstCachedIndex()) {
        entries = log.copyCachedEntries(takenIndex + 1, log.getCommitIndex(), maxBytes);
      } else {
        isReading = true;
        long lastIndex = Math.min(log.getCommitIndex(), log.getFirstCachedIndex() - 1);
        output.readEntries(READER_ID, takenIndex + 1, lastIndex, maxBytes);
      }
    }
    takenIndex += entries.size();
    return entries;
  }

  void onEntriesRead(List<Entry> entries) {
    isReading = false;
    if (!entries.isEmpty() && entries.getFirst().index() == takenIndex + 1) {
      readEntries = entries;
    }
  }

  void continueAfter(long index) {
    takenIndex = index;
    readEntries = List.of();
  }
}
