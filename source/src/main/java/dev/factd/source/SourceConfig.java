package dev.factd.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.primitives.Ints;
import dev.factd.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** The configuration file of a source, which docs/postgres.md describes. */
public final class SourceConfig {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA, JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final List<String> FIELDS =
      List.of(
          "name",
          "url",
          "user",
          "password_file",
          "publication",
          "slot",
          "heartbeat_ttl_ms",
          "max_hold_ms",
          "tables");
  private static final List<String> TABLE_FIELDS = List.of("table", "key", "value");
  private static final Duration DEFAULT_QUERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int DEFAULT_HEARTBEAT_TTL_MILLIS = 10_000;
  private static final int MAX_HEARTBEAT_TTL_MILLIS = 86_400_000;

  /** Covers the cluster's longest hold. */
  private static final int DEFAULT_EXTENDED_TTL_MILLIS = Limits.MAX_HOLD_MILLIS + 4000;

  final String name;
  final String url;
  final Duration queryTimeout;
  final @Nullable String user;
  final @Nullable Path passwordFile;
  final String publication;
  final String slot;
  final Duration heartbeatTtl;
  // Replaces heartbeatTtl while writes need long holds. A configured time to live never grows.
  final Duration extendedHeartbeatTtl;
  final int maxHoldMillis;
  final List<TableMapping> tables = new ArrayList<>();

  private SourceConfig(JsonNode root, Path file) {
    checkFields(root, FIELDS);
    name = getRequiredText(root, "name");
    checkArgument(
        name.matches("[a-z0-9_]{1,50}"),
        "name must have 1 to 50 lowercase letters, digits or '_', got '%s'",
        name);
    url = getRequiredText(root, "url");
    Properties parameters = url.startsWith("jdbc:postgresql:") ? Driver.parseURL(url, null) : null;
    if (parameters == null) {
      throw new IllegalArgumentException(
          "url must have the form jdbc:postgresql://HOST:PORT/DATABASE");
    }
    Integer seconds =
        Ints.tryParse(parameters.getProperty(PGProperty.SOCKET_TIMEOUT.getName(), "0"));
    if (seconds == null) {
      throw new IllegalArgumentException("socketTimeout in url must be a number of seconds");
    }
    queryTimeout = seconds > 0 ? Duration.ofSeconds(seconds) : DEFAULT_QUERY_TIMEOUT;
    user = getText(root, "user");
    String passwordPath = getText(root, "password_file");
    passwordFile = passwordPath == null ? null : file.resolveSibling(passwordPath);
    publication = getIdentifier(root, "publication", getDefaultIdentifier());
    slot = getIdentifier(root, "slot", getDefaultIdentifier());
    OptionalInt ttlMillis = getInteger(root, "heartbeat_ttl_ms", 1000, MAX_HEARTBEAT_TTL_MILLIS);
    heartbeatTtl = Duration.ofMillis(ttlMillis.orElse(DEFAULT_HEARTBEAT_TTL_MILLIS));
    extendedHeartbeatTtl = Duration.ofMillis(ttlMillis.orElse(DEFAULT_EXTENDED_TTL_MILLIS));
    maxHoldMillis =
        getInteger(root, "max_hold_ms", 0, Limits.MAX_HOLD_MILLIS).orElse(Limits.MAX_HOLD_MILLIS);
    checkArgument(
        root.path("tables").isArray() && !root.path("tables").isEmpty(),
        "tables must be a list with at least one table");
    root.path("tables").forEach(this::addTable);
  }

  /** Throws IllegalArgumentException if the file is invalid. */
  public static SourceConfig read(Path file) throws IOException {
    try {
      return new SourceConfig(MAPPER.readTree(Files.readAllBytes(file)), file);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(file + line + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the default name of the publication and the slot. */
  String getDefaultIdentifier() {
    return "factd_" + name;
  }

  List<String> listPrefixes() {
    return tables.stream().map(table -> table.key().getPrefix()).toList();
  }

  private void addTable(JsonNode node) {
    checkFields(node, TABLE_FIELDS);
    String table = getRequiredText(node, "table");
    KeyTemplate key = KeyTemplate.parse(getRequiredText(node, "key"));
    for (String other : listPrefixes()) {
      checkArgument(
          !other.startsWith(key.getPrefix()) && !key.getPrefix().startsWith(other),
          "the key prefixes '%s' and '%s' overlap; each table needs its own",
          other,
          key.getPrefix());
    }
    JsonNode value = node.path("value");
    List<JsonNode> columns = value.isArray() ? value.valueStream().toList() : List.of(value);
    checkArgument(
        !columns.isEmpty()
            && columns.stream().allMatch(JsonNode::isTextual)
            && columns.stream().distinct().count() == columns.size(),
        "the value of table %s must be a column name, or a list of different ones",
        table);
    tables.add(
        new TableMapping(
            table, key, columns.stream().map(JsonNode::asText).toList(), value.isArray()));
  }

  private static void checkFields(JsonNode node, List<String> knownFields) {
    checkArgument(node.isObject(), "expected a JSON object with the fields %s", knownFields);
    node.fieldNames()
        .forEachRemaining(
            field ->
                checkArgument(
                    knownFields.contains(field),
                    "unknown field '%s'; the fields are %s",
                    field,
                    knownFields));
  }

  private static @Nullable String getText(JsonNode node, String field) {
    checkArgument(!node.has(field) || node.get(field).isTextual(), "%s must be a string", field);
    return node.path(field).textValue();
  }

  private static String getRequiredText(JsonNode node, String field) {
    String text = getText(node, field);
    if (text == null) {
      throw new IllegalArgumentException("the field '" + field + "' is missing");
    }
    return text;
  }

  /** The driver writes these into replication commands without quotes. */
  private static String getIdentifier(JsonNode node, String field, String defaultValue) {
    String identifier = Objects.requireNonNullElse(getText(node, field), defaultValue);
    checkArgument(
        identifier.matches("[a-z_][a-z0-9_]{0,62}"),
        "%s must have at most 63 lowercase letters, digits or '_', got '%s'",
        field,
        identifier);
    return identifier;
  }

  private static OptionalInt getInteger(JsonNode node, String field, int min, int max) {
    JsonNode value = node.get(field);
    if (value == null) {
      return OptionalInt.empty();
    }
    checkArgument(
        value.isInt() && value.intValue() >= min && value.intValue() <= max,
        "%s must be an integer from %s to %s, got %s",
        field,
        min,
        max,
        value);
    return OptionalInt.of(value.intValue());
  }
}
