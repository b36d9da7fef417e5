package dev.factd.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.factd.client.internal.Keys;
import dev.factd.client.internal.Statuses;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the exceptions of calls that changed nothing. */
final class Failures {
  private Failures() {}

  static FactdException createException(ErrorCode code, String message) {
    return switch (code) {
      case ERROR_CODE_INVALID_ARGUMENT,
          ERROR_CODE_NOT_FOUND,
          ERROR_CODE_FAILED_PRECONDITION,
          ERROR_CODE_ACCESS_DENIED,
          ERROR_CODE_RESYNCHRONIZATION_REQUIRED ->
          new PermanentException(code, message);
      default -> new RetryableException(code, message);
    };
  }

  static FactdException createClosed() {
    return FactdException.fromStatus(Statuses.CLOSED);
  }

  /** Returns why {@code key} is invalid, or null if it is valid. */
  static @Nullable PermanentException validateKey(String key) {
    return createInvalidArgument(Keys.findError(key));
  }

  static @Nullable PermanentException validateText(String subject, String text) {
    return createInvalidArgument(Keys.findUnicodeError(subject, text));
  }

  /** Returns the error of the first string field, at any depth, that is not valid Unicode. */
  static @Nullable PermanentException validateTexts(Message message) {
    for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
      for (Object value :
          field.getValue() instanceof List<?> list ? list : List.of(field.getValue())) {
        PermanentException error = null;
        if (value instanceof String text) {
          error = validateText(field.getKey().getName(), text);
        } else if (value instanceof Message child) {
          error = validateTexts(child);
        }
        if (error != null) {
          return error;
        }
      }
    }
    return null;
  }

  /** Like {@link #validateTexts} without its reflection, and it also checks the key's size. */
  static @Nullable PermanentException validateDefinition(Definition definition) {
    PermanentException error = validateKey(definition.getKey());
    if (error == null) {
      error = validateText("function", definition.getFunction());
    }
    for (int index = 0; error == null && index < definition.getInputHintsCount(); index++) {
      error = validateText("input hint", definition.getInputHints(index).getKey());
    }
    return error;
  }

  private static @Nullable PermanentException createInvalidArgument(@Nullable String message) {
    return message == null
        ? null
        : new PermanentException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
  }

  /** Returns the error of the first invalid key, or null if all are valid. */
  static @Nullable PermanentException validateKeys(Iterable<String> keys) {
    for (String key : keys) {
      PermanentException error = validateKey(key);
      if (error != null) {
        return error;
      }
    }
    return null;
  }

  /** Returns an error if {@code byteCount} exceeds the limit. An encoded size can overflow. */
  static @Nullable PermanentException validateSize(String subject, int byteCount, int maxBytes) {
    return byteCount >= 0 && byteCount <= maxBytes
        ? null
        : new PermanentException(
            ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
            subject
                + " has "
                + Integer.toUnsignedString(byteCount)
                + " bytes; the limit is "
                + maxBytes);
  }
}
