package com.rubicell.loadtest.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The answers to a workload's restrictions.
 *
 * @param guaranteedMillisById each one's {@code guaranteed_from}, in Unix milliseconds
 * @param refusalById the detail of the final refusal of each other one's request
 * @param answerNanos how long each request took
 */
public record RestrictionHistory(
    Map<String, Long> guaranteedMillisById,
    Map<String, String> refusalById,
    List<Long> answerNanos) {
  private static final String FILE_NAME = "restriction-history.json";

  public static RestrictionHistory read(Path historyDirectory) throws IOException {
    return OperatorHistory.MAPPER.readValue(
        historyDirectory.resolve(FILE_NAME).toFile(), RestrictionHistory.class);
  }

  public void write(Path historyDirectory) throws IOException {
    OperatorHistory.MAPPER.writeValue(
        Files.createDirectories(historyDirectory).resolve(FILE_NAME).toFile(), this);
  }
}
