package dev.factd.source;

/**
 * Where the stream continues after a restart. An LSN recurs in another history after a restore of
 * PostgreSQL, so the stream starts with the last transaction that factd has, and must repeat it.
 *
 * @param lsn the start of that transaction's commit record, or the position of the snapshot
 * @param commitId that transaction's id and commit time, or empty if none has followed the snapshot
 */
record Position(long lsn, String commitId) {
  /** The position of a source that has not finished its snapshot. */
  static final Position NONE = new Position(0, "");

  boolean hasCommit() {
    return !commitId.isEmpty();
  }
}
