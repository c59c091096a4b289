package com.rubicell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.settlement.statement.CanonicalJson;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RulesetTest {
  @Test
  void parsesAnyFormattingAndMemberOrder() {
    String json =
        """
        { "parameters": { "tolerance_bp": "200", "non_delivery_price": 15000000,
            "attribution_grace_s": 30, "assessment_window_s": 60 },
          "algorithm": "pay-as-instructed/1" }
        """;
    assertEquals(Ruleset.createDefault(1, 60), Ruleset.parse(json.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      :200|:10001|tolerance_bp must be from 0 to 10000, but was 10001
      :200|:2.5|tolerance_bp must be an integer, but was 2.5
      :200|:4294967496|but was 4294967496
      :200|:200,"tolerance_bp":0|Duplicate field 'tolerance_bp'
      tolerance_bp|tolerance|non_delivery_price, tolerance]
      :30|:121|attribution_grace_s must be from 0 to 120
      /1|/6|but was "pay-as-instructed/6"
      }}|}|malformed JSON
      """)
  void namesTheInvalidMember(String original, String replacement, String expectedMessagePart) {
    byte[] json =
        new String(Ruleset.createDefault(1, 60).toCanonicalJson(), UTF_8)
            .replace(original, replacement)
            .getBytes(UTF_8);
    String message =
        assertThrows(IllegalArgumentException.class, () -> Ruleset.parse(json)).getMessage();
    assertTrue(message.contains(expectedMessagePart), message);
    assertEquals(
        message,
        assertThrows(IllegalArgumentException.class, () -> Ruleset.parseCanonical(json))
            .getMessage());
  }

  @Test
  void parsesOnlyCanonicalJsonAsCanonical() {
    for (Ruleset ruleset :
        List.of(
            Ruleset.createDefault(1, 60),
            Ruleset.createDefault(2, 60),
            Ruleset.createDefault(3, 60),
            new Ruleset.GbBalancing(2, 1, 0),
            new Ruleset.GbBalancing(1, -Money.MAX_PRICE, 7))) {
      byte[] json = ruleset.toCanonicalJson();
      assertArrayEquals(
          CanonicalJson.encodeValue(CanonicalJson.decodeValue(json, TreeMap.class)), json);
      assertEquals(ruleset, Ruleset.parse(json));
      assertEquals(ruleset, Ruleset.parseCanonical(json));
      byte[] spacedJson = new String(json, UTF_8).replace(",", ", ").getBytes(UTF_8);
      assertEquals(
          "the ruleset is not canonical JSON",
          assertThrows(IllegalArgumentException.class, () -> Ruleset.parseCanonical(spacedJson))
              .getMessage());
    }
  }

  @Test
  void refusesAWindowThatDoesNotDivideThePeriod() {
    Ruleset ruleset = Ruleset.createDefault(1, 60);
    assertThrows(IllegalArgumentException.class, () -> ruleset.checkPeriodSeconds(90));
  }
}
