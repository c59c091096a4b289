package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.dispatch.Fields;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Strict access to a JSON object. Each failure is an {@link IllegalArgumentException} that names
 * the field and its value.
 */
final class JsonFields {
  private final JsonNode object;

  JsonFields(JsonNode object, List<String> knownFields) {
    this.object = object;
    if (!object.isObject()) {
      throw new IllegalArgumentException(
          "expected a JSON object with the fields "
              + knownFields
              + ", but got '"
              + Fields.abbreviateText(object.toString())
              + "'");
    }
    object
        .fieldNames()
        .forEachRemaining(
            name -> {
              if (!knownFields.contains(name)) {
                throw new IllegalArgumentException(
                    "unknown field '"
                        + Fields.abbreviateText(name)
                        + "'; the fields are "
                        + knownFields);
              }
            });
  }

  /** Generated clients send an unset field as null. */
  boolean hasField(String name) {
    return object.hasNonNull(name);
  }

  /** Generated clients may also send an unset array as an empty one. */
  boolean hasArrayField(String name) {
    return hasField(name) && !(object.get(name).isArray() && object.get(name).isEmpty());
  }

  String getText(String name) {
    return getValue(name, JsonNode::isTextual, "a string").asText();
  }

  List<String> getTexts(String name) {
    return getValue(
            name,
            value ->
                value.isArray()
                    && !value.isEmpty()
                    && value.valueStream().allMatch(JsonNode::isTextual),
            "a non-empty array of strings")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  List<JsonNode> getArray(String name, int minimumSize, int maximumSize) {
    return getValue(
            name,
            value -> value.isArray() && value.size() >= minimumSize && value.size() <= maximumSize,
            "an array of " + minimumSize + " to " + maximumSize + " elements")
        .valueStream()
        .toList();
  }

  long getInteger(String name, long minimum, long maximum) {
    long value =
        scaleExactly(
            name, getValue(name, JsonNode::isNumber, "an integer").decimalValue(), 0, "an integer");
    Fields.requireRange(name, value, minimum, maximum);
    return value;
  }

  /** Returns a number, or a decimal string, multiplied by ten to the power of {@code scale}. */
  long getScaledDecimal(String name, int scale) {
    String expected = "a decimal with at most " + scale + " digits after the point";
    JsonNode value =
        getValue(
            name,
            node ->
                node.isNumber()
                    || (node.isTextual()
                        && node.asText().matches("-?[0-9]{1,18}(\\.[0-9]{1,18})?")),
            expected);
    return scaleExactly(
        name,
        value.isNumber() ? value.decimalValue() : new BigDecimal(value.asText()),
        scale,
        expected);
  }

  long getTimeMillis(String name) {
    String expected = "an RFC 3339 time with an offset, such as 2027-01-08T17:00:00Z";
    try {
      return OffsetDateTime.parse(
              getValue(name, JsonNode::isTextual, expected).asText().replace(' ', 'T'))
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw createError(name, expected);
    }
  }

  private long scaleExactly(String name, BigDecimal value, int scale, String expected) {
    try {
      return value.scaleByPowerOfTen(scale).longValueExact();
    } catch (ArithmeticException e) {
      throw createError(name, expected);
    }
  }

  private JsonNode getValue(String name, Predicate<JsonNode> isValid, String expected) {
    if (!object.hasNonNull(name)) {
      throw new IllegalArgumentException(name + " is missing; it must be " + expected);
    }
    if (!isValid.test(object.get(name))) {
      throw createError(name, expected);
    }
    return object.get(name);
  }

  private IllegalArgumentException createError(String name, String expected) {
    return new IllegalArgumentException(
        name
            + " must be "
            + expected
            + ", but was "
            + Fields.abbreviateText(object.get(name).toString()));
  }
}
