package com.rubicell.attestation;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Strict JSON access whose errors name the field. */
final class JsonFields {
  private static final Pattern HEX_DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private JsonFields() {}

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Serializes without whitespace, with members in insertion order. */
  static byte[] encodeJson(JsonNode node) {
    return node.toString().getBytes(StandardCharsets.UTF_8);
  }

  static JsonNode parseJson(byte[] bytes) {
    try {
      return MAPPER.readTree(bytes);
    } catch (IOException e) {
      String reason = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new AttestationException("invalid JSON: " + reason, e);
    }
  }

  static String getText(JsonNode object, String fieldName) {
    JsonNode value = object.path(fieldName);
    if (!value.isTextual()) {
      throw new AttestationException("field " + fieldName + " is missing or is not a string");
    }
    return value.textValue();
  }

  static long getDecimal(JsonNode object, String fieldName) {
    return TextEncodings.parseDecimal(fieldName, getText(object, fieldName));
  }

  static Digest getDigest(JsonNode object, String fieldName) {
    String text = getText(object, fieldName);
    if (!HEX_DIGEST.matcher(text).matches()) {
      throw new AttestationException(
          fieldName
              + " must be 64 lowercase hexadecimal digits, but was "
              + TextEncodings.quoteText(text));
    }
    return Digest.parseHex(text);
  }

  static void requireText(JsonNode json, String name, String expected) {
    String actual = getText(json, name);
    if (!actual.equals(expected)) {
      throw new AttestationException(
          name + " must be " + expected + ", but was " + TextEncodings.quoteText(actual));
    }
  }
}
