package com.rubicell.loadtest.history;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What the operator sent and received.
 *
 * @param startNanos the workload's offset 0 in epoch nanoseconds
 * @param instructions the instructions in order of submission
 * @param statements each distinct statement that an api node served during the run
 */
public record OperatorHistory(
    long startNanos, List<InstructionRecord> instructions, List<ObservedStatement> statements) {
  private static final String FILE_NAME = "operator-history.json";
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .build();

  /** A revision with the SHA-256 of its bytes. */
  public record ObservedStatement(long period, int revision, String digest) {}

  public static OperatorHistory read(Path historyDirectory) throws IOException {
    return MAPPER.readValue(historyDirectory.resolve(FILE_NAME).toFile(), OperatorHistory.class);
  }

  public void write(Path historyDirectory) throws IOException {
    MAPPER.writeValue(Files.createDirectories(historyDirectory).resolve(FILE_NAME).toFile(), this);
  }
}
