package dev.factd.client;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.security.SecureRandom;
import java.time.Duration;

/** Sends a large write as a {@link Stage}. */
final class StagedWriter {
  /** The cluster deletes the parts of an abandoned write after this time. */
  private static final int PART_TTL_MILLIS = (int) Duration.ofMinutes(10).toMillis();

  private static final int REQUEST_BYTES = 4 << 20;

  /** Parts are as small as their limit allows: a small heap gives a value of 1 MiB twice that. */
  private static final int MIN_PART_BYTES = 128 << 10;

  private StagedWriter() {}

  static WriteResponse writeStaged(FactdClient client, WriteRequest request) {
    ByteString bytes =
        StagedChanges.newBuilder().addAllChanges(request.getChangesList()).build().toByteString();
    if (request.getChangesCount() > Limits.MAX_STAGED_CHANGE_COUNT
        || bytes.size() > Limits.MAX_STAGED_BYTES
        || bytes.isEmpty()) {
      throw new PermanentException(
          ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
          "a staged write has 1 to %s changes and at most %s bytes, got %s and %s"
              .formatted(
                  Limits.MAX_STAGED_CHANGE_COUNT,
                  Limits.MAX_STAGED_BYTES,
                  request.getChangesCount(),
                  bytes.size()));
    }
    int partBytes = Math.max(MIN_PART_BYTES, (bytes.size() - 1) / Limits.MAX_STAGE_PART_COUNT + 1);
    Stage stage =
        Stage.newBuilder()
            .setId(new SecureRandom().nextLong())
            .setPartCount((bytes.size() - 1) / partBytes + 1)
            .build();
    try {
      return uploadAndPublish(client, request, stage, bytes, partBytes);
    } catch (RetryableException e) {
      if (e.getCode() == ErrorCode.ERROR_CODE_OVERLOADED) {
        deleteParts(client, stage, e);
      }
      throw e;
    }
  }

  /** A node deletes the parts only after a refusal that it expects to last. */
  private static void deleteParts(FactdClient client, Stage stage, RetryableException refusal) {
    WriteRequest.Builder deletes = WriteRequest.newBuilder().setMaxHoldMs(0);
    for (int index = 0; index < stage.getPartCount(); index++) {
      deletes.addChangesBuilder().setDeleteEvidence(SystemKeys.getStageKey(stage.getId(), index));
    }
    try {
      client.write(deletes.build());
    } catch (FactdException e) {
      refusal.addSuppressed(e);
    }
  }

  private static WriteResponse uploadAndPublish(
      FactdClient client, WriteRequest request, Stage stage, ByteString bytes, int partBytes) {
    int partsPerRequest = REQUEST_BYTES / partBytes;
    for (int start = 0; start < stage.getPartCount(); start += partsPerRequest) {
      // The conditions end the upload of a write that can no longer apply.
      WriteRequest.Builder parts =
          WriteRequest.newBuilder().addAllConditions(request.getConditionsList()).setMaxHoldMs(0);
      for (int index = start;
          index < Math.min(stage.getPartCount(), start + partsPerRequest);
          index++) {
        parts.addChanges(createPart(stage, index, bytes, partBytes));
      }
      WriteResponse response = uploadParts(client, parts.build());
      if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
        return response;
      }
    }
    return client.write(request.toBuilder().clearChanges().setStage(stage).build());
  }

  private static WriteResponse uploadParts(FactdClient client, WriteRequest parts) {
    try {
      return client.write(parts);
    } catch (UnknownOutcomeException e) {
      throw new RetryableException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "a part of the write was not stored: " + e.getMessage());
    }
  }

  private static Change createPart(Stage stage, int index, ByteString bytes, int partBytes) {
    int offset = index * partBytes;
    return Change.newBuilder()
        .setPut(
            Put.newBuilder()
                .setKey(SystemKeys.getStageKey(stage.getId(), index))
                .setValue(bytes.substring(offset, Math.min(bytes.size(), offset + partBytes)))
                .setTtlMs(PART_TTL_MILLIS))
        .build();
  }
}
