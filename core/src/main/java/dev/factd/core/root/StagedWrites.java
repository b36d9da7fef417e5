package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Stage;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes that earlier entries have stored as evidence records. Snapshots, memory limits
 * and expiry thus treat an unfinished large write like any other data.
 */
public final class StagedWrites {
  private StagedWrites() {}

  /**
   * Returns the staged changes of {@code request}, or null if a part is missing or invalid.
   *
   * @param rowReader returns the row of an evidence key; it is called for the parts in their order
   */
  public static @Nullable StagedChangeList readChanges(
      WriteRequest request, Function<String, @Nullable RootRecord> rowReader) {
    Stage stage = request.getStage();
    List<ByteString> parts = new ArrayList<>();
    for (int index = 0; index < stage.getPartCount(); index++) {
      RootRecord row = rowReader.apply(SystemKeys.getStageKey(stage.getId(), index));
      if (row == null || row.isDeleted()) {
        return null;
      }
      parts.add(row.value());
    }
    try {
      // The concatenation copies no part.
      return StagedChangeList.indexChanges(
          ByteString.copyFrom(parts), change -> checkChange(change, request));
    } catch (IOException | RequestException _) {
      return null;
    }
  }

  /** Returns the deletes of the first {@code partCount} parts of a stage. */
  public static List<Change> createPartDeletes(long stageId, int partCount) {
    return IntStream.range(0, partCount)
        .mapToObj(index -> SystemKeys.getStageKey(stageId, index))
        .map(key -> Change.newBuilder().setDeleteEvidence(key).build())
        .toList();
  }

  private static void checkChange(Change change, WriteRequest request) {
    Stage stage = request.getStage();
    Requests.require(change.hasPut() || change.hasDeleteEvidence(), "only evidence can be staged");
    Requests.checkChange(change, request);
    Requests.require(
        stage.getPrefixesCount() == 0
            || stage.getPrefixesList().stream().anyMatch(ChangeKeys.getKey(change)::startsWith),
        "a key has none of the stage's prefixes");
  }
}
