package com.rubicell.attestation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class JsonFieldsTest {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  @Test
  void parsesAndRejectsAsAStrictMapperDoes() {
    byte[] json =
        "{'a':['b',{},[],1,null,true],'b':{'a':2.5,'b':'é'}} ".replace('\'', '"').getBytes(UTF_8);
    for (int offset = 0; offset < json.length; offset++) {
      compareWithMapper(Arrays.copyOf(json, offset));
      for (byte replacement : "{}[],:\"\\ ab1".getBytes(UTF_8)) {
        byte[] alteredJson = json.clone();
        alteredJson[offset] = replacement;
        compareWithMapper(alteredJson);
      }
    }
  }

  private static void compareWithMapper(byte[] json) {
    try {
      JsonNode expected = MAPPER.readTree(json);
      assertEquals(expected, JsonFields.parseJson(json));
    } catch (IOException e) {
      assertEquals(
          "invalid JSON: " + e.getMessage().lines().findFirst().orElseThrow(),
          assertThrows(AttestationException.class, () -> JsonFields.parseJson(json)).getMessage());
    }
  }
}
