package com.rubicell.audit;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.verifier.ProcessExit;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code audit} command of the auditor's distribution, which has no cluster directory. */
@Command(name = "rubicell-verifier audit", mixinStandardHelpOptions = true, usageHelpWidth = 100)
public final class AuditMain extends AuditStatementsCommand {
  @Option(
      names = "--api",
      required = true,
      paramLabel = "URL",
      split = ",",
      description = "URLs of api nodes.")
  private List<URI> endpoints = new ArrayList<>();

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "Directory with ca.pem, certificate.pem and key.pem.")
  private Path credentialsDirectory = Path.of("");

  public static void main(String[] arguments) {
    ProcessExit.exitProcess(
        new CommandLine(new AuditMain()).setExpandAtFiles(false).execute(arguments));
  }

  @Override
  protected ApiClient createApiClient() throws IOException {
    for (URI endpoint : endpoints) {
      if (!"https".equals(endpoint.getScheme())) {
        throw new IllegalArgumentException("--api needs an https:// URL, but was " + endpoint);
      }
    }
    return ApiClient.open(endpoints, credentialsDirectory);
  }
}
