package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The destination of a run's report. */
final class ReportOption {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Write the JSON report here (default: standard output).")
  private @Nullable Path file;

  /** Prints the report's failures, and returns 0 only if it has none. */
  static int reportFailures(JsonNode report) {
    report.path("violation_examples").forEach(example -> System.err.println(example.asText()));
    report
        .path("stopped_nodes")
        .forEach(node -> System.err.println(node.asText() + " stopped unexpectedly"));
    return report.path("violations").asLong() == 0 && report.path("stopped_nodes").isEmpty()
        ? 0
        : 1;
  }

  /** Writes {@code report} and returns the command's exit status. */
  int writeReport(JsonNode report) throws IOException {
    if (file == null) {
      System.out.println(report.toPrettyString());
    } else {
      PathUtils.createParentDirectories(file);
      Files.writeString(file, report.toPrettyString() + "\n");
      System.err.println(
          report.path("violations")
              + " violations; ack_ms "
              + report.path("ack_ms")
              + "; report in "
              + file);
    }
    return reportFailures(report);
  }
}
