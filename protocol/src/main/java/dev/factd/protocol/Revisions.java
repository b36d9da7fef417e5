package dev.factd.protocol;

/** Relates the responses of writes to the evidence log. */
public final class Revisions {
  private Revisions() {}

  /** Returns the revision of the log entry that evaluated the write. */
  public static long getEntryRevision(WriteResponse response) {
    return response.getRevision() + (response.getIsRevisionReserved() ? 1 : 0);
  }
}
