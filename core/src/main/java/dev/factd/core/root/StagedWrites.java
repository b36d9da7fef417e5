package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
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
   * Returns {@code request} with its staged changes, followed by its own and the deletes of the
   * parts, and without its stage. Returns {@code request} itself if a part is missing or invalid.
   */
  static WriteRequest expandWrite(
      WriteRequest request, LongFunction<@Nullable RootRecord> rowsByHash) {
    Stage stage = request.getStage();
    List<ByteString> parts = new ArrayList<>();
    List<Change> partDeletes = new ArrayList<>();
    for (int index = 0; index < stage.getPartCount(); index++) {
      String key = SystemKeys.getStageKey(stage.getId(), index);
      RootRecord row = rowsByHash.apply(KeyHash.of(KeyHash.EVIDENCE, key));
      if (row == null || row.isDeleted()) {
        return request;
      }
      parts.add(row.value());
      partDeletes.add(Change.newBuilder().setDeleteEvidence(key).build());
    }
    List<Change> changes;
    try {
      changes = DECODER.decodeStored(ByteString.copyFrom(parts).newCodedInput()).getChangesList();
      Requests.checkLimit("the number of changes", changes.size(), Limits.MAX_STAGED_CHANGE_COUNT);
      changes.forEach(change -> checkChange(change, request));
    } catch (InvalidProtocolBufferException | RequestException _) {
      return request;
    }
    return request.toBuilder()
        .clearStage()
        .clearChanges()
        .addAllChanges(changes)
        .addAllChanges(request.getChangesList())
        .addAllChanges(partDeletes)
        .build();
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
