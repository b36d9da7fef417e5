package dev.factd.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** A JSON value with its path in the document. Each accessor reports errors with that path. */
record JsonField(JsonNode node, String path) {
  JsonField get(String name) {
    return new JsonField(node.path(name), path.isEmpty() ? name : path + "." + name);
  }

  boolean isPresent() {
    return !node.isMissingNode();
  }

  /** Requires an object that has no field other than {@code names}. */
  JsonField requireFields(String... names) {
    require(node.isObject(), "an object");
    for (var property : node.properties()) {
      if (!List.of(names).contains(property.getKey())) {
        throw get(property.getKey())
            .createError("unknown field; expected one of " + String.join(", ", names));
      }
    }
    return this;
  }

  String readString() {
    require(node.isTextual() && !node.textValue().isEmpty(), "a non-empty string");
    return node.textValue();
  }

  String readChoice(Collection<String> choices) {
    require(
        node.isTextual() && choices.contains(node.textValue()),
        "one of [" + String.join(", ", choices) + "]");
    return node.textValue();
  }

  boolean readBoolean() {
    require(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  long readLong() {
    require(node.canConvertToExactIntegral() && node.canConvertToLong(), "a 64-bit integer");
    return node.longValue();
  }

  int readInt(int min, int max) {
    require(
        node.canConvertToExactIntegral() && node.doubleValue() >= min && node.doubleValue() <= max,
        "an integer from " + min + " to " + max);
    return node.intValue();
  }

  int readOptionalInt(int min, int max, int defaultValue) {
    return isPresent() ? readInt(min, max) : defaultValue;
  }

  double readAtLeast(double min) {
    require(isFiniteNumber() && node.doubleValue() >= min, "a number of at least " + min);
    return node.doubleValue();
  }

  double readPositive() {
    require(isFiniteNumber() && node.doubleValue() > 0, "a number above 0");
    return node.doubleValue();
  }

  double readFraction() {
    require(
        node.isNumber() && node.doubleValue() >= 0 && node.doubleValue() <= 1,
        "a number from 0 to 1");
    return node.doubleValue();
  }

  /** Reads an array; an absent field is an empty array. */
  <T> List<T> readList(Function<JsonField, T> elementReader) {
    require(!isPresent() || node.isArray(), "an array");
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < node.size(); index++) {
      elements.add(elementReader.apply(new JsonField(node.get(index), path + "[" + index + "]")));
    }
    return List.copyOf(elements);
  }

  <T> List<T> readNonEmptyList(Function<JsonField, T> elementReader) {
    require(node.isArray() && !node.isEmpty(), "a non-empty array");
    return readList(elementReader);
  }

  void require(boolean condition, String expected) {
    if (!condition) {
      throw createError(
          isPresent()
              ? "expected " + expected + ", got " + node
              : "missing field; expected " + expected);
    }
  }

  WorkloadException createError(String cause) {
    return new WorkloadException((path.isEmpty() ? "workload" : path) + ": " + cause);
  }

  private boolean isFiniteNumber() {
    return node.isNumber() && Double.isFinite(node.doubleValue());
  }
}
