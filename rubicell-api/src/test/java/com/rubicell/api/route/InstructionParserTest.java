package com.rubicell.api.route;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstructionParserTest {
  private final ObjectNode json =
      JsonNodeFactory.instance
          .objectNode()
          .put("instruction_id", "a")
          .put("issued_at", "2027-01-01T00:00:00Z");

  @ParameterizedTest
  @ValueSource(strings = {"start_at", "after", "after_timeout_ms", "price_per_mwh", "power_w"})
  void refusesAnEmptyArrayForAScalarField(String name) {
    json.put("cease", true).putArray("regions").add("north");
    json.putArray(name);

    var error = assertThrows(IllegalArgumentException.class, this::parseSubmission);
    assertTrue(String.valueOf(error.getMessage()).contains(name), error::getMessage);
  }

  @Test
  void acceptsTheUnsetFieldsOfAGeneratedClient() {
    json.put("cancel", "b").putNull("start_at").putArray("profile");
    json.putArray("regions");
    assertFalse(parseSubmission().isCease());

    json.putNull("cancel").put("cease", true).putArray("regions").add("north");
    assertTrue(parseSubmission().isCease());
  }

  private Submit parseSubmission() {
    return InstructionParser.parseSubmission(json, "operator:test");
  }
}
