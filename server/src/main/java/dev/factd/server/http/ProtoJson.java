package dev.factd.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.CaseFormat;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Writes messages as JSON. Unlike the canonical Protocol Buffers mapping, this one suits curl and
 * shell scripts: integers are numbers, enum values have no prefix, and bytes are text if possible.
 */
public final class ProtoJson {
  public static final String BASE64_SUFFIX = "_base64";

  private static final JsonMapper MAPPER = new JsonMapper();
  // JSON allows these control characters in strings, but a terminal interprets them.
  private static final Pattern UNESCAPED_CONTROL = Pattern.compile("[\\x7F-\\x9F]");

  private ProtoJson() {}

  /** Returns one line of JSON for a message, or for maps, lists and scalars. */
  public static String format(Object value) {
    try {
      String json =
          MAPPER.writeValueAsString(value instanceof Message message ? toObject(message) : value);
      return UNESCAPED_CONTROL
          .matcher(json)
          .replaceAll(
              match -> String.format(Locale.ROOT, "\\\\u%04X", (int) match.group().charAt(0)));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a mutable map of all fields, except absent ones and those that do not apply. */
  public static Map<String, Object> toObject(Message message) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if ((field.hasPresence() && !message.hasField(field)) || !isApplicable(message, field)) {
        continue;
      }
      Object value = message.getField(field);
      if (value instanceof ByteString bytes) {
        putBytes(object, field.getName(), bytes);
      } else {
        object.put(field.getName(), toValue(value));
      }
    }
    return object;
  }

  /** A script must never read "" as a current value. */
  private static boolean isApplicable(Message message, FieldDescriptor field) {
    return switch (message) {
      case EvidenceRecord record ->
          field.getNumber() != EvidenceRecord.VALUE_FIELD_NUMBER || record.getVersion() != 0;
      case LookupResult result ->
          switch (field.getNumber()) {
            case LookupResult.ID_FIELD_NUMBER -> false;
            case LookupResult.VALUE_FIELD_NUMBER ->
                result.getStatus() == FactStatus.FACT_STATUS_VALID;
            case LookupResult.MESSAGE_FIELD_NUMBER -> !result.getMessage().isEmpty();
            case LookupResult.ERROR_CODE_FIELD_NUMBER ->
                result.getStatus() == FactStatus.FACT_STATUS_REFUSED;
            default -> true;
          };
      default -> true;
    };
  }

  /** Puts UTF-8 text under {@code name}, and other bytes under {@code name}_base64. */
  public static void putBytes(Map<String, Object> object, String name, ByteString bytes) {
    if (bytes.isValidUtf8()) {
      object.put(name, bytes.toStringUtf8());
    } else {
      object.put(name + BASE64_SUFFIX, Base64.getEncoder().encodeToString(bytes.toByteArray()));
    }
  }

  /** Returns the name without its type's prefix: VALID for FACT_STATUS_VALID. */
  public static String formatEnum(EnumValueDescriptor value) {
    String prefix =
        CaseFormat.UPPER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, value.getType().getName()) + "_";
    String name = value.getName();
    return name.startsWith(prefix) ? name.substring(prefix.length()) : name;
  }

  private static Object toValue(Object value) {
    return switch (value) {
      case Message message -> toObject(message);
      case EnumValueDescriptor enumValue -> formatEnum(enumValue);
      case List<?> list -> list.stream().map(ProtoJson::toValue).toList();
      default -> value;
    };
  }
}
