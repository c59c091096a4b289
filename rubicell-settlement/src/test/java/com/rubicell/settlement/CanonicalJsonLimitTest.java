package com.rubicell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.settlement.statement.CanonicalJson;
import org.junit.jupiter.api.Test;

class CanonicalJsonLimitTest {
  @Test
  void rejectsALongFieldNameBeforeTheParserRetainsIt() {
    byte[] json = ("{\"" + "n".repeat(1000) + "\":0}").getBytes(UTF_8);

    assertThrows(
        IllegalArgumentException.class, () -> CanonicalJson.decodeValue(json, JsonNode.class));
  }
}
