package com.rubicell.api.route;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.dispatch.request.DispatchRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class InstructionBatchTest {
  @Test
  void keepsEachElementsAfterIdUnlessItNamesALaterElement() throws IOException {
    List<DispatchRequest.Submit> batch =
        InstructionRoutes.parseBatch(
            new ObjectMapper()
                .readTree(
                    """
        {"instructions": [
          {"instruction_id": "a", "issued_at": "2027-01-01T00:00:00Z", "cancel": "c"},
          {"instruction_id": "b", "issued_at": "2027-01-01T00:00:00Z", "cancel": "x"},
          {"instruction_id": "c", "issued_at": "2027-01-01T00:00:00Z", "cancel": "x",
           "after": "y", "after_timeout_ms": 3000}]}
        """),
            "operator:test");
    assertEquals(
        List.of(List.of(), List.of("a", "x"), List.of("a", "b", "y", "x")),
        batch.stream().map(element -> List.copyOf(element.collectPredecessorIds())).toList());
    assertEquals(3000, batch.getLast().afterTimeoutMillis());
  }
}
