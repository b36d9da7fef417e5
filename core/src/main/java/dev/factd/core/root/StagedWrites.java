package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the changes that earlier entries have stored as evidence records. Snapshots, memory
 * limits and expiry thus treat an unfinished large write like any other data.
 */
final class StagedWrites {
  private static final MessageDecoder<StagedChanges> DECODER =
      new MessageDecoder<>(StagedChanges.parser());

  private StagedWrites() {}

  /**
   * Returns the staged changes of {@code request}, followed by {@code ownChanges} and the deletes
   * of the parts, or null if a part is missing or invalid.
   */
  static @Nullable List<FlatChange> expandChanges(
      WriteRequest request, List<FlatChange> ownChanges, EntryRows rows) {
    Stage stage = request.getStage();
    List<ByteString> parts = new ArrayList<>();
    List<FlatChange> partDeletes = new ArrayList<>();
    for (int index = 0; index < stage.getPartCount(); index++) {
      String key = SystemKeys.getStageKey(stage.getId(), index);
      partDeletes.add(FlatChange.of(Change.newBuilder().setDeleteEvidence(key).build()));
      RootRecord row = rows.getRow(partDeletes.getLast().hash()).getLatestRow();
      if (row == null || row.isDeleted()) {
        return null;
      }
      parts.add(row.value());
    }
    List<FlatChange> changes = new ArrayList<>();
    try {
      // The values then share one array, which also parses faster than a chain of parts.
      CodedInputStream input =
          UnsafeByteOperations.unsafeWrap(ByteString.copyFrom(parts).toByteArray()).newCodedInput();
      input.enableAliasing(true);
      List<Change> staged = DECODER.decodeStored(input).getChangesList();
      Requests.checkLimit("the number of changes", staged.size(), Limits.MAX_STAGED_CHANGE_COUNT);
      for (Change change : staged) {
        checkChange(change, request);
        changes.add(FlatChange.of(change));
      }
    } catch (InvalidProtocolBufferException | RequestException _) {
      return null;
    }
    rows.loadRows(changes);
    changes.addAll(ownChanges);
    changes.addAll(partDeletes);
    return changes;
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
