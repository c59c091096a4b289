package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EndpointSelectorTest {
  private static final URI A = URI.create("https://a");
  private static final URI B = URI.create("https://b");
  private static final URI C = URI.create("https://c");

  @Test
  void pairsTheFastestNodeWithEachOtherInTurn() {
    var selector = new EndpointSelector(List.of(A, B, C));
    assertEquals(List.of(A, B, C), selector.selectOrder());
    assertEquals(List.of(A, C, B), selector.selectOrder());

    selector.recordFirstAnswer(C);

    assertEquals(List.of(C, A, B), selector.selectOrder());
    assertEquals(List.of(C, B, A), selector.selectOrder());
  }

  @Test
  void keepsASingleNode() {
    var selector = new EndpointSelector(List.of(A));
    assertEquals(List.of(A), selector.selectOrder());
    assertEquals(List.of(A), selector.selectOrder());
  }
}
