package com.rubicell.node;

import com.rubicell.configuration.ConfigurationException;
import com.rubicell.node.cluster.JvmOptions;
import com.rubicell.node.scheduling.ThreadScheduler;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the node of one node directory until the process is stopped. */
public final class NodeMain {
  private static final int EXIT_CONFIGURATION_ERROR = 2;
  private static final int EXIT_SOFTWARE_ERROR = 70;

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    runNode(Path.of(arguments[0]));
  }

  public static void runNode(Path nodeDirectory) throws InterruptedException {
    LoggingConfigurator.selectServerFormat();
    limitAddressCaching();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltNode(failure));
    try {
      NodeContext context = startNode(nodeDirectory, SoftHeapLimit.startAdjusting());
      ThreadScheduler.startForNode(context.getNodeId().role());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(context), "shutdown"));
      getLogger().info("{} started", context.getNodeId());
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      if (cause instanceof ConfigurationException || cause instanceof BindException) {
        refuseStart(nodeDirectory, cause);
      }
      haltNode(cause);
    } catch (IOException | IllegalArgumentException e) {
      refuseStart(nodeDirectory, e);
    }
    new CountDownLatch(1).await();
  }

  /** Starts a node in this process. A failure on its node thread halts the process. */
  public static NodeContext startNode(Path nodeDirectory)
      throws IOException, InterruptedException, ExecutionException {
    return startNode(nodeDirectory, new SoftHeapLimit());
  }

  private static NodeContext startNode(Path nodeDirectory, SoftHeapLimit heapLimit)
      throws IOException, InterruptedException, ExecutionException {
    NodeContext context = new NodeContext(nodeDirectory, NodeMain::haltNode);
    context.start(_ -> startRole(context, heapLimit));
    return context;
  }

  /** Returns whether a whole cluster runs on a few cores, where warm-ups would delay its start. */
  static boolean sharesFewCores(NodeContext context) {
    return context.getConfiguration().getTopology().isLoopbackOnly() && JvmOptions.isSmallMachine();
  }

  /**
   * The JVM would keep a host's old address for 30 s after its name has moved. The last address is
   * still used while the name server does not answer.
   */
  static void limitAddressCaching() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Security.setProperty(
        "networkaddress.cache.stale.ttl", Long.toString(Duration.ofDays(1).toSeconds()));
  }

  private static void startRole(NodeContext context, SoftHeapLimit heapLimit) throws Exception {
    switch (context.getNodeId().role()) {
      case API -> ApiNode.start(context);
      case DISPATCH -> DispatchNode.start(context, heapLimit);
      case METERING -> MeteringNode.start(context);
      case GATEWAY -> GatewayNode.start(context);
      case SETTLER -> SettlerNode.start(context);
    }
  }

  private static void stopNode(NodeContext context) {
    try {
      context.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void refuseStart(Path nodeDirectory, Throwable cause) {
    getLogger().error("cannot start the node in {}: {}", nodeDirectory, cause.toString());
    LoggingConfigurator.stopLogging();
    Runtime.getRuntime().halt(EXIT_CONFIGURATION_ERROR);
  }

  /** Stops without shutdown tasks, because state in memory may violate an invariant. */
  private static void haltNode(Throwable failure) {
    try {
      getLogger().error("stopping the node: {}", failure.toString(), failure);
      LoggingConfigurator.stopLogging();
    } finally {
      Runtime.getRuntime().halt(EXIT_SOFTWARE_ERROR);
    }
  }

  private static Logger getLogger() {
    return LoggerFactory.getLogger(NodeMain.class);
  }
}
