package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.ConfigurationChecks;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the messages for mistakes in arguments and in the topology file. */
class UsageErrorTest {
  private static final Path EXAMPLE_TOPOLOGY = Path.of("../examples/topology.toml");

  private final StringWriter errorOutput = new StringWriter();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      dispatch send --regions=a --cease --start-at=2027-01-31T17:30 | such as 2027-01-31T17:30:00Z
      dispatch send --regions=a --power-w=3kW | expected a whole number
      dispatch send --regions=a --cease --price-per-mwh=1,5 | such as 160.5
      dispatch send --regions=a --profile=0:0,300000:1 --price-per-mwh=1 | SECONDS from 0 to 86400
      dispatch regions --api=127.0.0.1:7002 | such as https://
      dispatch send --regions=, --cease | --regions must name
      dispatch regions --api=, | --api must name
      dispatch regions --api=http://127.0.0.1:70005 | port of at most 65535
      fleet list --where=region_id=a --where=region_id=b | region_id more than once
      fleet list --where=availability=ofline | availability must be one of [offline,
      fleet list --where=excluded=yes | excluded must be one of [true, false], but was 'yes'
      fleet list --where=capacity_wh=13.5k | capacity_wh must be a whole number
      verify pom.xml --trust=pom.xml | unpack a zip file
      statment | Did you mean: rubicell statement
      fleet | exclude
      fleet import src | src: no such file
      """)
  void explainsAnInvalidArgument(String arguments, String expectedMessage) {
    assertUsageError(expectedMessage, arguments.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      archive | dir = "a" | archive.dir is not a known key
      archive | bucket = "statements" | archive: credentials_file is required
      gateway | max_connection = 4 | gateway.max_connection is not a known key
      journal | segment_kib = 0 | journal: segment_kib must be from 4
      settler | retained_seals = -1 | settler: retained_seals must not be negative
      """)
  void createsNoClusterWithAnInvalidTable(String table, String line, String expectedMessage)
      throws IOException {
    Path file = writeTopology("(?s)\\[archive].*", "[" + table + "]\n" + line);
    Path root = directory.resolve("cluster");
    assertUsageError(expectedMessage, "cluster", "init", "--topology=" + file, "--cluster=" + root);
    assertFalse(Files.exists(root));
  }

  @Test
  void refusesToUpdateThePeriodLength() throws IOException {
    assertEquals(0, runCommand("cluster", "init", "--cluster=" + directory));
    Path file = directory.resolve("cluster.toml");
    String original = Files.readString(file);
    Files.writeString(file, original.replace("period_s = 1800", "period_s = 900"));
    assertUsageError(
        "cluster.period_s cannot be edited and must stay 1800",
        "cluster",
        "update",
        "--cluster=" + directory);
    assertEquals(original, Files.readString(directory.resolve("hosts/127.0.0.1/cluster.toml")));
  }

  @Test
  void warnsOfASinglePointOfFailure() throws IOException {
    assertEquals(List.of(), listWarnings(EXAMPLE_TOPOLOGY));
    assertEquals(
        List.of(
            "sites.a has [dispatch-0, dispatch-3, dispatch-4], so its loss leaves no majority",
            "sites.a has [metering-1-1, metering-1-2], so its loss leaves no majority",
            "hosts.core-4.example has [metering-1-1, metering-1-2], so its failure leaves no majority"),
        listWarnings(writeTopology("]\\n\"core-5.example\" = \\[", ", ")));
    assertTrue(
        listWarnings(writeTopology("(?s)\\[archive].*", "")).getFirst().startsWith("[archive]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      180000 | 180001 | leaves gateways for 180000 connections, but cluster.planned_connections is 180001
      \\[cluster] | gateway.max_connections = 9000\\n[cluster] | leaves gateways for 90000 connections
      ]\\nc = \\[ | , | sites.b has [dispatch-1, dispatch-2, dispatch-4], so its loss leaves no majority
      ]\\nc = \\[ | , | sites.b has [settler-1, settler-2], so its loss leaves no majority
      (?s)planned[^\\n]*(.*)]\\nc = \\[ | $1, | leaves fewer than half of the gateways
      (?s), "api-1"(.*), "api-2" | $1 | sites.a has [api-0], so its loss leaves no api node
      "edge-6.example"] | "edge6.example"] | [sites] must list every host, but lacks [edge-6.example]
      c = \\[ | c = ["core-1.example", | sites.c: core-1.example is already in site a
      """)
  void refusesSitesThatAreIncompleteOrUnsafeToLose(
      String pattern, String replacement, String expectedMessage) throws IOException {
    Path topology = writeTopology(pattern, replacement.translateEscapes());
    Path root = directory.resolve("cluster");
    assertUsageError(
        expectedMessage, "cluster", "init", "--topology=" + topology, "--cluster=" + root);
    assertFalse(Files.exists(root));
  }

  @Test
  void acceptsATopologyWithoutSites() throws IOException {
    assertEquals(List.of(), listWarnings(writeTopology("(?s)\\[sites].*?\\n\\n", "")));
  }

  private static List<String> listWarnings(Path topologyFile) throws IOException {
    return ConfigurationChecks.listWarnings(ClusterConfiguration.read(topologyFile));
  }

  private Path writeTopology(String pattern, String replacement) throws IOException {
    return Files.writeString(
        directory.resolve("topology.toml"),
        Files.readString(EXAMPLE_TOPOLOGY).replaceFirst(pattern, replacement));
  }

  private void assertUsageError(String expectedMessage, String... arguments) {
    assertEquals(2, runCommand(arguments), errorOutput::toString);
    assertTrue(errorOutput.toString().contains(expectedMessage), errorOutput::toString);
    assertFalse(errorOutput.toString().contains("java."), errorOutput::toString);
  }

  private int runCommand(String... arguments) {
    return Main.createCommandLine(arguments)
        .setErr(new PrintWriter(errorOutput))
        .execute(arguments);
  }
}
