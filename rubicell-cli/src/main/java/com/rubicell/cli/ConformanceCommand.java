package com.rubicell.cli;

import com.rubicell.configuration.Topology;
import com.rubicell.loadtest.conformance.ConformanceSuite;
import com.rubicell.loadtest.conformance.ScriptedGateway;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.Credentials;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Acts as a gateway for one device and tests it. */
@Command(
    name = "conformance",
    description = "Test a battery or hub against the battery protocol. Needs no cluster.")
public final class ConformanceCommand implements Callable<Integer> {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The address to listen on (default: 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port to listen on (default: 8883).")
  private int port = 8883;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A gateway's ca.pem, certificate.pem and key.pem. Required off loopback.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--power-w",
      paramLabel = "WATTS",
      description = "The power that the device is told to export and import (default: 1000).")
  private int watts = 1_000;

  @Option(
      names = "--reboot",
      description = "Finally ask for a restart of the device, and check its state after it.")
  private boolean includesReboot;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fields.requireRange("--power-w", watts, 10, 1_000_000);
    if (credentialsDirectory == null && !Topology.isLoopback(host)) {
      throw new IllegalArgumentException(
          "--host " + host + " is not a loopback address, so it needs --credentials");
    }
    Optional<SslContext> tlsContext =
        credentialsDirectory == null
            ? Optional.empty()
            : Optional.of(Credentials.load(credentialsDirectory).createServerContext());
    try (var gateway = new ScriptedGateway(new InetSocketAddress(host, port), tlsContext)) {
      IO.println("Restart the device and connect it to " + host + ":" + gateway.getPort());
      return new ConformanceSuite(gateway, watts).runChecks(includesReboot, IO::println) ? 0 : 1;
    }
  }
}
