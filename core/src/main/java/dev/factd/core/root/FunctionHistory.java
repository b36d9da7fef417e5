package dev.factd.core.root;

import com.google.common.base.Splitter;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.wire.FunctionRow;
import dev.factd.core.wire.VersionChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and extends the recent versions in a function's row. */
public final class FunctionHistory {
  private static final int MAX_EARLIER_COUNT = 32;
  private static final int MAX_REPEAT_COUNT = 256;
  private static final FunctionRow INITIAL_ROW =
      FunctionRow.newBuilder().addChanges(VersionChange.newBuilder().setVersion(1)).build();

  private FunctionHistory() {}

  /** Returns the version of a bucket whose revision is {@code revision}, or 0 if it is unknown. */
  public static int getVersionAt(@Nullable RootRecord row, long revision) {
    return decodeRow(row).getChangesList().stream()
        .filter(change -> change.getRevision() <= revision)
        .mapToInt(VersionChange::getVersion)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether the write of {@code revision} may have set the function's version, changed or not. True
   * if the history ends after {@code revision}.
   */
  public static boolean mayHaveBeenSetAt(RootRecord row, long revision) {
    FunctionRow history = decodeRow(row);
    List<Long> repeats = history.getRepeatRevisionsList();
    return history.getChangesList().getLast().getRevision() > revision
        || history.getChangesList().stream().anyMatch(change -> change.getRevision() == revision)
        || (repeats.size() == MAX_REPEAT_COUNT && repeats.getLast() > revision)
        || repeats.contains(revision);
  }

  static void addChange(FunctionRow.Builder row, int version, long revision) {
    List<VersionChange> earlier = row.getChangesList().stream().limit(MAX_EARLIER_COUNT).toList();
    row.clearChanges()
        .addChanges(VersionChange.newBuilder().setVersion(version).setRevision(revision))
        .addAllChanges(earlier);
  }

  static void addRepeat(FunctionRow.Builder row, long revision) {
    List<Long> earlier = row.getRepeatRevisionsList().stream().limit(MAX_REPEAT_COUNT - 1).toList();
    row.clearRepeatRevisions().addRepeatRevisions(revision).addAllRepeatRevisions(earlier);
  }

  static FunctionRow decodeRow(@Nullable RootRecord row) {
    if (row == null) {
      return INITIAL_ROW;
    }
    if (Character.isDigit(row.value().byteAt(0))) {
      return parseText(row);
    }
    try {
      return FunctionRow.parseFrom(row.value());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "invalid row of function " + row.key().toStringUtf8(), exception);
    }
  }

  /** Formats 1 to 3 store the changes as text, such as {@code 3 2@166 1@0}. */
  private static FunctionRow parseText(RootRecord row) {
    FunctionRow.Builder history = FunctionRow.newBuilder();
    for (String change : Splitter.on(' ').split(row.value().toStringUtf8())) {
      List<String> fields = Splitter.on('@').splitToList(change);
      history
          .addChangesBuilder()
          .setVersion(Integer.parseInt(fields.getFirst()))
          .setRevision(fields.size() == 1 ? row.version() : Long.parseLong(fields.getLast()));
    }
    return history.build();
  }
}
