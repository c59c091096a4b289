package com.rubicell.configuration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class ClusterConfigurationTest {
  public static final String TOPOLOGY =
      """
      [cluster]
      id = "test"
      #setting
      [hosts]
      "host.example" = ["api-0", "dispatch-0", "dispatch-1", "dispatch-2", "gateway-0",
        "metering-0-0", "metering-0-1", "metering-0-2", "settler-0"]
      """;

  record Section(int retryCount) {}

  @TempDir Path directory;

  private ClusterConfiguration readConfiguration(String text) throws IOException {
    return ClusterConfiguration.read(Files.writeString(directory.resolve("cluster.toml"), text));
  }

  @Test
  void formatsAFileWithTheSameSettings() throws IOException {
    var original = readConfiguration("\uFEFF" + TOPOLOGY.replace("\n", "\r\n"));
    var copy =
        readConfiguration(
            original
                .edit(
                    document -> ClusterConfiguration.putSettings(document, original.getSettings()))
                .format());
    assertEquals(original.getSettings(), copy.getSettings());
    assertEquals(60, copy.getSettings().closeGraceSeconds());
    assertEquals(7033, copy.getTopology().getPeerAddress(NodeId.parse("dispatch-1")).getPort());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      '#setting' | period = 30 | cluster.period is not a known key
      '#setting' | period_s = 7 | cluster.period_s must divide
      '#setting' | period_s = "30" | cluster.period_s must be an integer
      '#setting' | format_version = 2 | cluster.format_version must be
      '#setting' | plaintext = true | cluster.plaintext is allowed only
      '#setting' | fault_injection = true | cluster.fault_injection is allowed only
      '#setting' | [archiv] | archiv is not a known table
      '#setting' | period_s = | line 3
      metering-0-1 | metering-1-1 | must list at least 2 of [metering-1-0, metering-1-1, metering-1-2]
      gateway-0 | api-0 | hosts.host.example: api-0 is listed twice
      settler-0 | settler-1 | does not list [settler-0]
      "host.example" | host.example | hosts.host: a host name with dots must be in quotes
      host.example | host.example:7000 | without a port
      """)
  void namesTheInvalidKey(String original, String replacement, String expectedMessage) {
    var failure =
        assertThrows(
            ConfigurationException.class,
            () -> readConfiguration(TOPOLOGY.replace(original, replacement)));
    assertTrue(failure.getMessage().contains(expectedMessage), failure.getMessage());
  }

  @Test
  void bindsASectionAndNamesItsInvalidKey() throws IOException {
    var configuration =
        readConfiguration(
            TOPOLOGY + "[archive]\nretry_count = 3\n[gateway]\nretry_count = \"x\"\n");
    assertEquals(new Section(3), configuration.getSection("archive", Section.class));
    assertTrue(
        assertThrows(
                ConfigurationException.class,
                () -> configuration.getSection("gateway", Section.class))
            .getMessage()
            .startsWith("gateway.retry_count"));
  }
}
