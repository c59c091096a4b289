package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.node.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the {@code sh} blocks of a page under docs/ as one script. */
final class DocumentedExamples {
  private DocumentedExamples() {}

  /**
   * Prepares the script to run in {@code directory}, where {@code bin/rubicell} runs the classes
   * under test.
   */
  static ProcessBuilder createProcess(String pageName, LocalCluster cluster, Path directory)
      throws IOException {
    Path launcher = Files.createDirectories(directory.resolve("bin")).resolve("rubicell");
    Files.writeString(
        launcher,
        "#!/bin/sh\nexec '"
            + String.join("' '", CommandResult.createRubicellProcess().command())
            + "' \"$@\"\n");
    assertTrue(launcher.toFile().setExecutable(true));
    String page = Files.readString(Path.of(System.getProperty("rubicell.root"), "docs", pageName));
    String script =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(page)
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining());
    var builder = new ProcessBuilder("bash", "-ec", script).directory(directory.toFile());
    builder.environment().put("RUBICELL_CLUSTER", cluster.getDirectory().root().toString());
    builder
        .environment()
        .put(
            "GATEWAY_PORT",
            Integer.toString(cluster.getDirectory().getGatewayAddresses().getFirst().getPort()));
    builder
        .environment()
        .put("API", cluster.getDirectory().getApiEndpoints().getFirst().toString());
    return builder;
  }
}
