package dev.factd.protocol;

import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The evidence keys that have a meaning to factd. They are written and read like any other. */
public final class SystemKeys {
  public static final String PREFIX = "factd/";

  /**
   * While the record with this prefix plus P exists, no repair reads evidence with the prefix P.
   * Its value says why.
   */
  public static final String GUARD_PREFIX = PREFIX + "guard/";

  /** While the record with this prefix plus P exists, reads may define facts with the prefix P. */
  public static final String DEFINE_ON_READ_PREFIX = PREFIX + "define-on-read/";

  /** The parts of staged writes; see {@link Stage}. */
  public static final String STAGE_PREFIX = PREFIX + "stage/";

  /** The records of a source have this prefix, its name and a slash. */
  public static final String SOURCE_PREFIX = PREFIX + "source/";

  /** A source exists if it has a record with this suffix. */
  public static final String SOURCE_STATE_SUFFIX = "/state";

  private static final Pattern STAGE_KEY =
      Pattern.compile(Pattern.quote(STAGE_PREFIX) + "(0|[1-9][0-9]{0,19})/(0|[1-9][0-9]{0,2})");

  /** The position of a part in a staged write. */
  public record StagePart(long stageId, int index) {}

  private SystemKeys() {}

  public static String getGuardKey(String prefix) {
    return GUARD_PREFIX + prefix;
  }

  public static String getStageKey(long stageId, int partIndex) {
    return STAGE_PREFIX + Long.toUnsignedString(stageId) + "/" + partIndex;
  }

  /** The inverse of {@link #getStageKey}. It is empty for any other key. */
  public static Optional<StagePart> parseStageKey(String key) {
    Matcher matcher = key.startsWith(STAGE_PREFIX) ? STAGE_KEY.matcher(key) : null;
    if (matcher == null || !matcher.matches()) {
      return Optional.empty();
    }
    BigInteger stageId = new BigInteger(matcher.group(1));
    int index = Integer.parseInt(matcher.group(2));
    return stageId.bitLength() <= Long.SIZE && index < Limits.MAX_STAGE_PART_COUNT
        ? Optional.of(new StagePart(stageId.longValue(), index))
        : Optional.empty();
  }

  public static String getSourceStateKey(String source) {
    return SOURCE_PREFIX + source + SOURCE_STATE_SUFFIX;
  }

  /** Its value is the LSN at which the source continues after a restart. */
  public static String getSourcePositionKey(String source) {
    return SOURCE_PREFIX + source + "/position";
  }

  /** Its value is the LSN through which factd has the source's transactions. */
  public static String getSourceLsnKey(String source) {
    return SOURCE_PREFIX + source + "/lsn";
  }

  /** It expires when the source stops or lags. */
  public static String getSourceHeartbeatKey(String source) {
    return SOURCE_PREFIX + source + "/heartbeat";
  }

  public static String getSourceErrorKey(String source) {
    return SOURCE_PREFIX + source + "/error";
  }
}
