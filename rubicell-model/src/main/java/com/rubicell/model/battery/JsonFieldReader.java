package com.rubicell.model.battery;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.protocol.FormatException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;

/** Reads one JSON object or an array of them. Unknown and repeated fields are errors. */
final class JsonFieldReader extends FieldReader {
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final List<RecordType> JSON_TYPES =
      RECORD_TYPES.stream().filter(type -> type.getJsonType() == type).toList();
  private static final List<RecordType> NAMED_TYPES =
      RECORD_TYPES.stream().filter(type -> type.getJsonType() != type).toList();

  /**
   * Canonicalization would keep every client's field names in one table that each parser copies.
   */
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(8).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final Iterator<JsonNode> records;

  /** The fields of the current object that have not been read. */
  private ObjectNode unreadFields = MAPPER.createObjectNode();

  JsonFieldReader(byte[] bytes, int offset, int length) {
    try {
      JsonNode document = MAPPER.readTree(bytes, offset, length);
      records = document.isArray() ? document.iterator() : List.of(document).iterator();
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      throw new FormatException("the payload is not valid JSON: " + cause, e);
    }
  }

  @Override
  boolean hasRecord() {
    return records.hasNext();
  }

  @Override
  RecordType beginRecord() {
    recordNumber++;
    beginObject("a record", records.next());
    RecordType type = readEnum("type", JSON_TYPES);
    if (unreadFields.has("battery_id")) {
      for (RecordType namedType : NAMED_TYPES) {
        if (namedType.getJsonType() == type) {
          // The id decides, so a slot beside it means nothing.
          unreadFields.remove("slot");
          return namedType;
        }
      }
    }
    return type;
  }

  @Override
  void endRecord() {
    if (!unreadFields.isEmpty()) {
      throw createError("unknown field " + truncateText(unreadFields.fieldNames().next()));
    }
  }

  @Override
  int readSlot() {
    return unreadFields.has("slot") ? super.readSlot() : 0;
  }

  @Override
  long readInteger(String name, int byteCount, long minimum, long maximum) {
    JsonNode value = takeField(name);
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < minimum
        || value.longValue() > maximum) {
      throw createRangeError(name, minimum, maximum, truncateText(value.toString()));
    }
    return value.longValue();
  }

  @Override
  <E extends Enum<E>> E readEnum(String name, List<E> values) {
    String label = readText(name);
    for (E value : values) {
      if (getLabel(value).equals(label)) {
        return value;
      }
    }
    throw createError("unknown " + name + " \"" + truncateText(label) + "\"");
  }

  @Override
  String readText(String name) {
    JsonNode value = takeField(name);
    if (!value.isTextual()) {
      throw createTypeError(name, "a string", value);
    }
    return value.textValue();
  }

  @Override
  void readTextBytes(String name) {
    textBytes = readText(name).getBytes(StandardCharsets.UTF_8);
    textLength = textBytes.length;
  }

  @Override
  void readProfile(MutableSetpoint setpoint) {
    JsonNode points = takeField("profile");
    if (!points.isArray() || points.size() < 2 || points.size() > SetpointView.MAX_POINT_COUNT) {
      throw createTypeError(
          "profile", "an array of 2 to " + SetpointView.MAX_POINT_COUNT + " points", points);
    }
    ObjectNode recordFields = unreadFields;
    for (int point = 0; point < points.size(); point++) {
      beginObject("a profile point", points.get(point));
      readPoint(setpoint, point);
      endRecord();
    }
    unreadFields = recordFields;
  }

  private void beginObject(String name, JsonNode value) {
    if (!(value instanceof ObjectNode object)) {
      throw createTypeError(name, "an object", value);
    }
    unreadFields = object;
  }

  private JsonNode takeField(String name) {
    JsonNode value = unreadFields.remove(name);
    if (value == null) {
      throw createError(
          name + " is missing; the remaining fields are " + truncateText(unreadFields.toString()));
    }
    return value;
  }

  private FormatException createTypeError(String name, String expected, JsonNode actual) {
    String text = actual.isMissingNode() ? "empty" : truncateText(actual.toString());
    return createError(name + " must be " + expected + ", but was " + text);
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
