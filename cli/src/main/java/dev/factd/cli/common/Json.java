package dev.factd.cli.common;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The JSON output of commands. Unlike the canonical Protocol Buffers mapping, it suits shell
 * scripts: integers are numbers, enum values have no prefix, and bytes are text where possible.
 */
public final class Json {
  private static final JsonMapper MAPPER = new JsonMapper();

  private Json() {}

  /** Returns one line. */
  public static String format(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a mutable map of all fields, except absent ones that track their presence. */
  public static Map<String, Object> toObject(Message message) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.hasPresence() && !message.hasField(field)) {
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

  /** Puts UTF-8 text under {@code name}, and other bytes under {@code name}_base64. */
  public static void putBytes(Map<String, Object> object, String name, ByteString bytes) {
    if (bytes.isValidUtf8()) {
      object.put(name, bytes.toStringUtf8());
    } else {
      object.put(name + "_base64", Base64.getEncoder().encodeToString(bytes.toByteArray()));
    }
  }

  private static Object toValue(Object value) {
    return switch (value) {
      case Message message -> toObject(message);
      case EnumValueDescriptor enumValue -> Text.formatEnum(enumValue);
      case List<?> list -> list.stream().map(Json::toValue).toList();
      default -> value;
    };
  }
}
