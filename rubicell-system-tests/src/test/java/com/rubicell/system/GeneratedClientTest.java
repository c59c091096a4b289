package com.rubicell.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.security.AccessRole;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uses a cluster through the Python client that openapi-generator makes of its OpenAPI document.
 */
final class GeneratedClientTest {
  /** Names a Python environment that also holds the generator. See {@code .ci/run}. */
  private static final String TOOLS_VARIABLE = "RUBICELL_OPENAPI_TOOLS";

  @Test
  void importsDispatchesAndDownloads(@TempDir Path directory) throws Exception {
    String toolsDirectory = System.getenv(TOOLS_VARIABLE);
    assumeTrue(toolsDirectory != null, TOOLS_VARIABLE + " is not set");
    try (var fixture = new SettlingCluster(directory)) {
      fixture.startFleet();
      Path clientDirectory = Files.createDirectory(directory.resolve("client"));
      Files.write(
          clientDirectory.resolve("openapi.yaml"),
          fixture.apiClient.get("/v1/openapi.yaml").requireSuccess().body());
      CommandResult.runProcess(
              new ProcessBuilder(
                      System.getProperty("java.home") + "/bin/java",
                      "-jar",
                      toolsDirectory + "/openapi-generator-cli.jar",
                      "generate",
                      "--input-spec=openapi.yaml",
                      "--generator-name=python")
                  .directory(clientDirectory.toFile()))
          .requireSuccess();
      fixture.dispatchAndWaitForDelivery();
      Path script =
          Files.copy(
              Path.of("src/test/resources/use_generated_client.py"),
              clientDirectory.resolve("main.py"));
      var cluster = fixture.cluster.getDirectory();
      CommandResult.runProcess(
              new ProcessBuilder(
                  toolsDirectory + "/bin/python",
                  script.toString(),
                  fixture.apiClient.getEndpoints().getFirst().toString(),
                  cluster.getCredentialsDirectory(AccessRole.OPERATOR).toString(),
                  cluster.getCredentialsDirectory(AccessRole.ADMINISTRATOR).toString()))
          .requireSuccess();
    }
  }
}
