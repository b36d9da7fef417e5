package dev.factd.core.api;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.Message;
import dev.factd.core.table.LongTable;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.WriteRequest;
import java.util.List;

/** Validates client requests. Every method throws INVALID_ARGUMENT with the cause. */
public final class Requests {
  private static final int MAX_STAGE_PREFIX_COUNT = 1024;

  private Requests() {}

  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new RequestException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
    }
  }

  public static void checkLimit(String subject, long value, long limit) {
    if (value < 0 || value > limit) {
      require(false, subject + " is " + Long.toUnsignedString(value) + "; the limit is " + limit);
    }
  }

  public static void checkKey(String field, String key) {
    if (key.isEmpty()) {
      require(false, field + " is empty");
    }
    checkPrefix(field, key);
  }

  public static void checkPrefix(String field, String key) {
    // A UTF-16 code unit takes at most 3 bytes.
    if (key.length() > Limits.MAX_KEY_BYTES / 3) {
      String subject = "the byte length of " + field + " " + Ascii.truncate(key, 40, "...");
      checkLimit(subject, Utf8.encodedLength(key), Limits.MAX_KEY_BYTES);
    }
  }

  public static void checkCursor(long cursor) {
    checkLimit("cursor", cursor, LongTable.TAG_LIMIT - 1);
  }

  public static void checkBatch(String field, int count, Message request) {
    checkLimit("the number of " + field, count, Limits.MAX_BATCH_COUNT);
    checkLimit("the request size in bytes", request.getSerializedSize(), Limits.MAX_REQUEST_BYTES);
  }

  public static void checkInputs(List<InputKey> inputs) {
    for (InputKey input : inputs) {
      checkKey("input key", input.getKey());
      require(
          input.getKind() == KeyKind.KEY_KIND_EVIDENCE || input.getKind() == KeyKind.KEY_KIND_FACT,
          "an input must be evidence or a fact");
    }
  }

  public static void checkDefinition(Definition definition) {
    checkKey("fact key", definition.getKey());
    checkKey("function", definition.getFunction());
    checkLimit(
        "the size of parameters in bytes",
        definition.getParameters().size(),
        Limits.MAX_PARAMETER_BYTES);
    checkLimit(
        "the number of input_hints",
        definition.getInputHintsCount(),
        Limits.MAX_DIRECT_INPUT_COUNT);
    checkInputs(definition.getInputHintsList());
  }

  public static void checkWrite(WriteRequest request) {
    require(request.getChangesCount() > 0 || request.hasStage(), "changes is empty");
    if (request.hasStage()) {
      require(request.getStage().getPartCount() != 0, "stage.part_count is 0");
      checkLimit(
          "stage.part_count",
          Integer.toUnsignedLong(request.getStage().getPartCount()),
          Limits.MAX_STAGE_PART_COUNT);
      checkLimit(
          "the number of stage.prefixes",
          request.getStage().getPrefixesCount(),
          MAX_STAGE_PREFIX_COUNT);
    }
    require(!request.hasId() || request.getId().getClientId() != 0, "id.client_id is 0");
    checkPreviousSequences(request);
    // An SDK adds the sequences to a write whose size it has already accepted.
    WriteRequest content =
        request.getPreviousSequencesCount() == 0
            ? request
            : request.toBuilder().clearPreviousSequences().build();
    checkBatch("changes", request.getChangesCount(), content);
    checkBatch("conditions", request.getConditionsCount(), content);
    request.getConditionsList().forEach(condition -> checkKey("condition key", condition.getKey()));
    request.getChangesList().forEach(change -> checkChange(change, request));
  }

  public static void checkChange(Change change, WriteRequest request) {
    switch (change.getChangeCase()) {
      case PUT -> {
        Put put = change.getPut();
        checkLimit("the size of value in bytes", put.getValue().size(), Limits.MAX_VALUE_BYTES);
        checkLimit("ttl_ms", Integer.toUnsignedLong(put.getTtlMs()), Limits.MAX_TTL_MILLIS);
        require(
            !put.hasTtlMs() || put.getTtlMs() > 0,
            "ttl_ms is 0; omit it for a record that does not expire");
      }
      case REDEFINE_FACT -> checkDefinition(change.getRedefineFact());
      case SET_FUNCTION_VERSION ->
          require(
              change.getSetFunctionVersion().getVersion() > 0,
              "a function version must be between 1 and " + Integer.MAX_VALUE);
      case CHANGE_ROLLOUT -> checkRolloutChange(change.getChangeRollout(), request);
      case CHANGE_NOT_SET -> require(false, "a change has no operation");
      case DELETE_EVIDENCE, INVALIDATE_FACT, DELETE_FACT, SET_HOLD_POLICY -> {}
    }
    if (change.hasSetHoldPolicy()) {
      checkPrefix("prefix", ChangeKeys.getKey(change));
    } else {
      checkKey("key", ChangeKeys.getKey(change));
    }
  }

  private static void checkRolloutChange(RolloutChange change, WriteRequest request) {
    require(
        request.getChangesCount() == 1 && !request.hasStage(),
        "change_rollout must be the only change of its write");
    require(change.getAction() != RolloutAction.UNRECOGNIZED, "a rollout has an unknown action");
    require(
        change.getVersion() >= (change.getAction() == RolloutAction.ROLLOUT_ACTION_START ? 1 : 0),
        "a function version must be between 1 and " + Integer.MAX_VALUE);
    require(
        !change.hasPercent() || (change.getPercent() > 0 && change.getPercent() <= 100),
        "percent must be above 0 and at most 100, got " + change.getPercent());
    checkLimit("max_failed_count", change.getMaxFailedCount(), Long.MAX_VALUE);
  }

  private static void checkPreviousSequences(WriteRequest request) {
    int count = request.getPreviousSequencesCount();
    checkLimit("the number of previous_sequences", count, Limits.MAX_PREVIOUS_SEQUENCE_COUNT);
    for (int index = 0; index < count; index++) {
      require(
          Long.compareUnsigned(request.getPreviousSequences(index), request.getId().getSequence())
              < 0,
          "previous_sequences has a value that is not less than id.sequence");
    }
  }
}
