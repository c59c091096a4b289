package com.rubicell.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeIdTest {
  @Test
  void parsesItsOwnText() {
    assertEquals(new NodeId(NodeRole.METERING, 1, 2), NodeId.parse("metering-1-2"));
    assertEquals("gateway-12", NodeId.parse("gateway-12").toString());
  }

  @Test
  void refusesOtherSpellings() {
    for (String text : List.of("gateway-01", "metering-1", "dispatch-0-1", "api")) {
      assertThrows(IllegalArgumentException.class, () -> NodeId.parse(text));
    }
  }
}
