package dev.factd.core.root;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a key last changed, and when its present <em>burst</em> of changes began. Each of the two
 * has the version that it replaced, and the root leader's wall-clock time.
 */
public record ChangeTimes(
    long previousVersion, long changedMillis, long burstPreviousVersion, long burstStartMillis) {
  /** The usual length of the encoding. */
  static final int ENCODED_BYTES = 15;

  /** A change after this long without one starts a burst. */
  private static final long QUIET_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** {@code previous} is the row that a change at {@code nowMillis} replaces. */
  static ChangeTimes recordChange(@Nullable RootRecord previous, long nowMillis) {
    return previous == null
        ? recordChange(0, null, nowMillis)
        : recordChange(previous.version(), previous.changeTimes(), nowMillis);
  }

  /** The replaced row has {@code version} and the times {@code last}. */
  static ChangeTimes recordChange(long version, @Nullable ChangeTimes last, long nowMillis) {
    return last == null
            || nowMillis - last.changedMillis >= QUIET_MILLIS
            || nowMillis < last.burstStartMillis
        ? new ChangeTimes(version, nowMillis, version, nowMillis)
        : new ChangeTimes(version, nowMillis, last.burstPreviousVersion, last.burstStartMillis);
  }

  /** Returns the time of the first change after {@code revision}, or 0 if it is unknown. */
  public long findFirstChangeMillis(long revision) {
    if (previousVersion <= revision) {
      return changedMillis;
    }
    return burstPreviousVersion <= revision ? burstStartMillis : 0;
  }

  static ChangeTimes decode(ByteReader reader, long version) {
    long previousVersion = version - reader.readVarint();
    long changedMillis = reader.readVarint();
    return new ChangeTimes(
        previousVersion,
        changedMillis,
        previousVersion - reader.readVarint(),
        changedMillis - reader.readVarint());
  }

  void encode(ByteWriter writer, long version) {
    writeDifference(writer, version - previousVersion);
    writer.writeVarint(changedMillis);
    writeDifference(writer, previousVersion - burstPreviousVersion);
    writeDifference(writer, changedMillis - burstStartMillis);
  }

  /** Writes a varint of at least 3 bytes, so that a record keeps its cell when it changes again. */
  private static void writeDifference(ByteWriter writer, long difference) {
    int offset = writer.skip(2);
    writer.getArray()[offset] = (byte) (difference | 0x80);
    writer.getArray()[offset + 1] = (byte) (difference >>> 7 | 0x80);
    writer.writeVarint(difference >>> 14);
  }
}
