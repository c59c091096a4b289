package com.rubicell.model.battery;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;

/** Writes a JSON array with one object for each record. */
final class JsonFieldWriter extends FieldWriter {
  private final ObjectNode record = JsonNodeFactory.instance.objectNode();

  @Override
  void beginRecord(RecordType type) {
    record.removeAll();
    writeEnum("type", type.getJsonType());
  }

  @Override
  void endRecord() {
    if (length == 0) {
      bytes[length++] = '[';
    } else {
      bytes[length - 1] = ',';
    }
    byte[] text = (record + "]").getBytes(StandardCharsets.UTF_8);
    appendBytes(text, 0, text.length);
  }

  @Override
  void writeInteger(String name, int byteCount, long value) {
    record.put(name, value);
  }

  @Override
  void writeEnum(String name, Enum<?> value) {
    record.put(name, FieldReader.getLabel(value));
  }

  @Override
  void writeText(String name, byte[] text, int offset, int byteCount) {
    record.put(name, new String(text, offset, byteCount, StandardCharsets.UTF_8));
  }

  @Override
  void writeProfile(SetpointView setpoint) {
    ArrayNode points = record.putArray("profile");
    for (int point = 0; point < setpoint.pointCount(); point++) {
      points
          .addObject()
          .put("offset_ms", setpoint.pointOffsetMillis(point))
          .put("power_w", setpoint.pointWatts(point));
    }
  }
}
