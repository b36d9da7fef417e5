package dev.factd.protocol;

/** The records of a source that tie its LSN and its heartbeat to one history and time. */
public final class SourceKeys {
  private SourceKeys() {}

  /** Its value identifies the transaction that commits at the source's position. */
  public static String getSourceCommitKey(String source) {
    return SystemKeys.SOURCE_PREFIX + source + "/commit";
  }

  /**
   * Its value is a version of the source's position record. The evidence has every transaction that
   * had committed when that version was written.
   */
  public static String getSourceBarrierKey(String source) {
    return SystemKeys.SOURCE_PREFIX + source + "/barrier";
  }

  /** A renewal of the source's heartbeat is conditional on this record, which expires sooner. */
  public static String getSourceLeaseKey(String source) {
    return SystemKeys.SOURCE_PREFIX + source + "/lease";
  }
}
