package dev.factd.protocol;

/** The records by which a source owns its prefixes, and ties its position to one history. */
public final class SourceKeys {
  /**
   * The record with this prefix plus P has the name of the source that owns the prefix P. A write
   * of such evidence needs a condition on the source's state record.
   */
  public static final String OWNER_PREFIX = SystemKeys.PREFIX + "owner/";

  private SourceKeys() {}

  public static String getOwnerKey(String prefix) {
    return OWNER_PREFIX + prefix;
  }

  /** Its value is a JSON array of the prefixes that the source owns. */
  public static String getSourcePrefixesKey(String source) {
    return SystemKeys.SOURCE_PREFIX + source + "/prefixes";
  }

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

  /** It has another client's guard of {@code prefix} while the source's own replaces that. */
  public static String getSavedGuardKey(String source, String prefix) {
    return SystemKeys.SOURCE_PREFIX + source + "/guard/" + prefix + "/saved";
  }

  /** A renewal of the source's heartbeat is conditional on this record, which expires sooner. */
  public static String getSourceLeaseKey(String source) {
    return SystemKeys.SOURCE_PREFIX + source + "/lease";
  }
}
