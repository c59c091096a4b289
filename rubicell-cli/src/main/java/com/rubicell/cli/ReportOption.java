package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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
    var system = ManagementFactory.getOperatingSystemMXBean();
    findOverloadAdvice(report, system.getSystemLoadAverage(), system.getAvailableProcessors())
        .ifPresent(System.err::println);
    report
        .path("stopped_nodes")
        .forEach(node -> System.err.println(node.asText() + " stopped unexpectedly"));
    return report.path("violations").asLong() == 0 && report.path("stopped_nodes").isEmpty()
        ? 0
        : 1;
  }

  /** Delivery has no time bound without idle CPU. The run fails all the same. */
  static Optional<String> findOverloadAdvice(JsonNode report, double loadAverage, int cpuCount) {
    boolean hasUnsentInstruction =
        report
            .path("violation_examples")
            .valueStream()
            .anyMatch(example -> example.asText().startsWith("P1_UNSENT"));
    return hasUnsentInstruction && loadAverage > cpuCount
        ? Optional.of(
            "The load average is "
                + Math.round(loadAverage)
                + " on "
                + cpuCount
                + " CPUs, which can cause P1_UNSENT. Stop other programs and run this again;"
                + " see docs/slow-hosts.md.")
        : Optional.empty();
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
