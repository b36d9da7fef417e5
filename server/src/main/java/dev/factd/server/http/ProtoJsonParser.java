package dev.factd.server.http;

import static dev.factd.server.http.HttpException.createInvalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import dev.factd.protocol.Put;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the mapping of {@link ProtoJson}. Invalid input gives an {@link HttpException} that names
 * the field. All integers of the API are unsigned.
 */
final class ProtoJsonParser {
  /** Bounds the memory of the tree, which can be far larger than the text. */
  private static final int MAX_TOKEN_COUNT = 1 << 20;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private ProtoJsonParser() {}

  /** Sets the fields of {@code builder} that {@code json} names, and returns it. */
  static <B extends Message.Builder> B mergeJson(byte[] json, B builder) {
    try {
      mergeObject(MAPPER.readTree(json), builder, "body");
      return builder;
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  /** It builds no tree, and copies no string. */
  static int countTokens(byte[] json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      int count = 0;
      while (parser.nextToken() != null) {
        count++;
      }
      return count;
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  private static HttpException createSyntaxError(IOException failure) {
    String cause =
        failure instanceof JsonProcessingException error
            ? error.getOriginalMessage()
            : failure.getMessage();
    return createInvalidArgument("the body is not valid JSON: " + cause);
  }

  /** Parses a scalar from text, such as a query parameter's. */
  static Object parseScalar(FieldDescriptor field, String text, String path) {
    try {
      return switch (field.getJavaType()) {
        case INT -> Integer.parseUnsignedInt(text);
        case LONG -> Long.parseUnsignedLong(text);
        case BOOLEAN -> parseBoolean(text, path);
        case STRING -> checkUnicode(text, path);
        case BYTE_STRING -> ByteString.copyFromUtf8(checkUnicode(text, path));
        case ENUM -> parseEnum(field.getEnumType().getValues(), text, path);
        case DOUBLE -> parseDouble(text, path);
        case FLOAT, MESSAGE -> throw createInvalidArgument(path + " is not supported here");
      };
    } catch (NumberFormatException _) {
      int bitCount = field.getJavaType() == JavaType.INT ? Integer.SIZE : Long.SIZE;
      throw createInvalidArgument(path + " must be an unsigned " + bitCount + "-bit integer");
    }
  }

  private static void mergeObject(JsonNode object, Message.Builder builder, String path) {
    if (!object.isObject()) {
      throw createInvalidArgument(path + " must be a JSON object");
    }
    Set<Object> assignedTargets = new HashSet<>();
    for (Map.Entry<String, JsonNode> property : object.properties()) {
      FieldDescriptor field = findField(builder, property.getKey(), path);
      String fieldPath = path + "." + property.getKey();
      JsonNode value = property.getValue();
      if (value.isNull()) {
        continue;
      }
      if (!assignedTargets.add(
          field.getContainingOneof() == null ? field : field.getContainingOneof())) {
        throw createInvalidArgument(fieldPath + " excludes an earlier field of " + path);
      }
      if (!field.isRepeated()) {
        builder.setField(field, parseValue(value, builder, field, fieldPath));
      } else if (value.isArray()) {
        for (int index = 0; index < value.size(); index++) {
          builder.addRepeatedField(
              field, parseValue(value.get(index), builder, field, fieldPath + "[" + index + "]"));
        }
      } else {
        throw createInvalidArgument(fieldPath + " must be an array");
      }
    }
    // An empty value would replace the stored one.
    if (builder instanceof Put.Builder
        && !assignedTargets.contains(
            Put.getDescriptor().findFieldByNumber(Put.VALUE_FIELD_NUMBER))) {
      throw createInvalidArgument(path + ".value is null or missing; an empty value is \"\"");
    }
  }

  private static FieldDescriptor findField(Message.Builder builder, String name, String path) {
    List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
    for (FieldDescriptor field : fields) {
      if (name.equals(field.getName())
          || (field.getJavaType() == JavaType.BYTE_STRING
              && name.equals(field.getName() + ProtoJson.BASE64_SUFFIX))) {
        return field;
      }
    }
    throw createInvalidArgument(
        "%s has the unknown field '%s'; expected one of %s"
            .formatted(path, name, fields.stream().map(FieldDescriptor::getName).toList()));
  }

  private static Object parseValue(
      JsonNode value, Message.Builder parent, FieldDescriptor field, String path) {
    if (field.getJavaType() == JavaType.MESSAGE) {
      Message.Builder child = parent.newBuilderForField(field);
      mergeObject(value, child, path);
      return child.build();
    }
    // The text of a number could differ from what the client wrote: 1.10 would become "1.1".
    boolean isText =
        field.getJavaType() == JavaType.STRING || field.getJavaType() == JavaType.BYTE_STRING;
    if (isText && !value.isTextual()) {
      throw createInvalidArgument(path + " must be a string");
    }
    if (!path.endsWith(ProtoJson.BASE64_SUFFIX)) {
      return parseScalar(field, value.asText(), path);
    }
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(value.asText()));
    } catch (IllegalArgumentException _) {
      throw createInvalidArgument(path + " is not valid base64");
    }
  }

  private static double parseDouble(String text, String path) {
    Double value = Doubles.tryParse(text);
    if (value == null || !Double.isFinite(value)) {
      throw createInvalidArgument(path + " must be a number");
    }
    return value;
  }

  private static boolean parseBoolean(String text, String path) {
    if (!text.equals("true") && !text.equals("false")) {
      throw createInvalidArgument(path + " must be true or false");
    }
    return Boolean.parseBoolean(text);
  }

  private static EnumValueDescriptor parseEnum(
      List<EnumValueDescriptor> values, String text, String path) {
    return values.stream()
        .filter(value -> ProtoJson.formatEnum(value).equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(
            () ->
                createInvalidArgument(
                    path
                        + " must be one of "
                        + values.stream().map(ProtoJson::formatEnum).toList()));
  }

  /** An unpaired surrogate would be stored as '?', so that two keys could become one. */
  private static String checkUnicode(String text, String path) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw createInvalidArgument(path + " has an unpaired surrogate");
    }
    return text;
  }
}
