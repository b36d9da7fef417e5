package dev.factd.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.CharacterEscapes;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes messages as JSON. Unlike the canonical Protocol Buffers mapping, this one suits curl and
 * shell scripts: integers are numbers, enum values have no prefix, and bytes are text if possible.
 */
public final class ProtoJson {
  public static final String BASE64_SUFFIX = "_base64";

  private static final ObjectWriter WRITER =
      new JsonMapper()
          .writer()
          .with(new ControlEscapes())
          .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

  /** JSON allows U+007F to U+009F in strings, but a terminal interprets them. */
  private static final class ControlEscapes extends CharacterEscapes {
    private static final long serialVersionUID = 1;

    @Override
    public int[] getEscapeCodesForAscii() {
      int[] codes = standardAsciiEscapesForJSON();
      codes[0x7F] = ESCAPE_STANDARD;
      return codes;
    }

    @Override
    public @Nullable SerializableString getEscapeSequence(int character) {
      return character <= 0x9F
          ? new SerializedString(String.format(Locale.ROOT, "\\u%04X", character))
          : null;
    }
  }

  private ProtoJson() {}

  /** Returns one line of JSON for a message, or for maps, lists and scalars. */
  public static String format(Object value) {
    StringWriter output = new StringWriter();
    try {
      writeJson(value, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  /** Like {@link #format}. It converts one element of a repeated field at a time. */
  static void writeJson(Object value, Writer output) throws IOException {
    WRITER.writeValue(output, value instanceof Message message ? toObject(message) : value);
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
      case List<?> list -> Lists.transform(list, ProtoJson::toValue);
      default -> value;
    };
  }
}
