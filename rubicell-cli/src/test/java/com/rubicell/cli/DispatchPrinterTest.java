package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class DispatchPrinterTest {
  @Test
  void namesTheSkippedRegionsOfACeaseEvent() throws IOException {
    String event =
        """
        {"event": "outcome", "instruction_id": "cease", "outcome": "accepted", "index": 7,
         "start_at": "2027-01-31T17:30:00Z", "end_at": "2027-01-31T17:30:01Z", "skipped_regions": ["north"]}
        """;
    var output = new ByteArrayOutputStream();
    PrintStream standardOutput = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      DispatchPrinter.printEvent(new ObjectMapper().readTree(event));
    } finally {
      System.setOut(standardOutput);
    }

    assertTrue(output.toString(UTF_8).matches("(?s).*NOT ceased.*north.*"), output.toString(UTF_8));
  }
}
