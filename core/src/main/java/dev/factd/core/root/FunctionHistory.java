package dev.factd.core.root;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value of a function's row: its version, then its recent earlier versions, newest first, each
 * with the revision that set it. An example is {@code 3 2@166 1@0}.
 */
public final class FunctionHistory {
  private static final int MAX_EARLIER_COUNT = 32;

  private record Entry(int version, long revision) {}

  private FunctionHistory() {}

  /**
   * Returns the version that workers had to announce at {@code revision}, or 0 if it is unknown.
   */
  public static int getVersionAt(@Nullable RootRecord row, long revision) {
    return parseEntries(row)
        .filter(entry -> entry.revision() <= revision)
        .mapToInt(Entry::version)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether a write that reported {@code revision} may have changed the function's version. An
   * overwritten write reports the index before its entry. True if the history ends after {@code
   * revision}.
   */
  public static boolean mayHaveChangedAt(RootRecord row, long revision) {
    return getVersionAt(row, revision) == 0
        || countChangesAt(row, revision) > 0
        || countChangesAt(row, revision + 1) > 1;
  }

  private static long countChangesAt(RootRecord row, long revision) {
    return parseEntries(row).filter(entry -> entry.revision() == revision).count();
  }

  /** Returns the value of the row that replaces {@code previous}. */
  static ByteString encodeChange(@Nullable RootRecord previous, int version) {
    return ByteString.copyFromUtf8(
        parseEntries(previous)
            .limit(MAX_EARLIER_COUNT)
            .map(entry -> entry.version() + "@" + entry.revision())
            .collect(Collectors.joining(" ", version + " ", "")));
  }

  private static Stream<Entry> parseEntries(@Nullable RootRecord row) {
    if (row == null) {
      return Stream.of(new Entry(1, 0));
    }
    return Splitter.on(' ')
        .splitToStream(row.value().toStringUtf8())
        .map(Splitter.on('@')::splitToList)
        .map(
            fields ->
                new Entry(
                    Integer.parseInt(fields.getFirst()),
                    fields.size() == 1 ? row.version() : Long.parseLong(fields.getLast())));
  }
}
