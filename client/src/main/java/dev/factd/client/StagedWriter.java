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

  private static final int PARTS_PER_REQUEST = 4;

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
    Stage stage =
        Stage.newBuilder()
            .setId(new SecureRandom().nextLong())
            .setPartCount((bytes.size() - 1) / Limits.MAX_VALUE_BYTES + 1)
            .build();
    for (int start = 0; start < stage.getPartCount(); start += PARTS_PER_REQUEST) {
      // The conditions end the upload of a write that can no longer apply.
      WriteRequest.Builder parts =
          WriteRequest.newBuilder().addAllConditions(request.getConditionsList()).setMaxHoldMs(0);
      for (int index = start;
          index < Math.min(stage.getPartCount(), start + PARTS_PER_REQUEST);
          index++) {
        parts.addChanges(createPart(stage, index, bytes));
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

  private static Change createPart(Stage stage, int index, ByteString bytes) {
    int offset = index * Limits.MAX_VALUE_BYTES;
    return Change.newBuilder()
        .setPut(
            Put.newBuilder()
                .setKey(SystemKeys.getStageKey(stage.getId(), index))
                .setValue(
                    bytes.substring(
                        offset, Math.min(bytes.size(), offset + Limits.MAX_VALUE_BYTES)))
                .setTtlMs(PART_TTL_MILLIS))
        .build();
  }
}
