package com.rubicell.attestation;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Strict JSON access whose errors name the field. */
final class JsonFields {
  private static final Pattern HEX_DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Creating a mapper loads about 400 classes, so it is left until a document needs it. */
  private static final class MapperHolder {
    static final JsonMapper MAPPER =
        JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
  }

  private JsonFields() {}

  static ObjectNode createObject() {
    return NODES.objectNode();
  }

  /** Serializes without whitespace, with members in insertion order. */
  static byte[] encodeJson(JsonNode node) {
    return node.toString().getBytes(StandardCharsets.UTF_8);
  }

  static JsonNode parseJson(byte[] bytes) {
    try (JsonParser parser = FACTORY.createParser(bytes)) {
      JsonNode value = parser.nextToken() == null ? null : readValue(parser);
      // The mapper reports a missing value and a trailing token.
      return value != null && parser.nextToken() == null
          ? value
          : MapperHolder.MAPPER.readTree(bytes);
    } catch (IOException e) {
      String reason = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new AttestationException("invalid JSON: " + reason, e);
    }
  }

  /** Reads the value at the current token. The parser limits the depth. */
  private static JsonNode readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.set(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      default ->
          MapperHolder.MAPPER
              .reader()
              .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readTree(parser);
    };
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
