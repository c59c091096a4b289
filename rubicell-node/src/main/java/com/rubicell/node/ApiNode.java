package com.rubicell.node;

import com.rubicell.api.ApiRouter;
import com.rubicell.api.ApiServer;
import com.rubicell.api.ApiWarmUp;
import com.rubicell.api.DispatchAccess;
import com.rubicell.api.RenewalServer;
import com.rubicell.api.TelemetryHistory;
import com.rubicell.api.console.ConsoleServer;
import com.rubicell.api.route.AdministrationRoutes;
import com.rubicell.api.route.DeclarationRoutes;
import com.rubicell.api.route.FleetRoutes;
import com.rubicell.api.route.InstructionRoutes;
import com.rubicell.api.route.MarketRoutes;
import com.rubicell.api.route.MeterCorrectionRoutes;
import com.rubicell.api.route.RestrictionRoutes;
import com.rubicell.api.route.RulesetRoutes;
import com.rubicell.api.route.StatementRoutes;
import com.rubicell.api.route.TelemetryRoutes;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.protocol.Environment;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import com.rubicell.verifier.command.ExplanationWorker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Assembles an api node. */
public final class ApiNode {

  private static final List<String> REPLAY_JVM_OPTIONS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ActiveProcessorCount="
              + Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8),
          "-XX:Tier3BackEdgeThreshold=2000",
          "-Xmn256m",
          "-Xmx2g",
          "-Xlog:disable",
          "-XX:+DisplayVMOutputToStderr");

  private ApiNode() {}

  /** Returns the endpoints that the node serves. */
  public static List<ApiRouter.Endpoint> start(NodeContext context)
      throws IOException, InterruptedException {
    Environment environment = context.getEnvironment();
    var leaderTracker = new LeaderTracker(environment, context.getSettings());
    var client = new DispatchClient(environment, context.getSettings(), leaderTracker);
    LinkHealthReporter.registerSource(context, leaderTracker::listLinkHealth);
    var revocations =
        new RevocationFollower(environment, leaderTracker, context.getRevocations()::revoke);
    client.setStartCondition(revocations::hasLoaded);
    var access = new DispatchAccess(environment, client);
    var instructionRoutes = new InstructionRoutes(context, client, access);
    var statementRoutes = new StatementRoutes(context);
    var telemetry = new TelemetryHistory(environment, client);
    var telemetryRoutes = new TelemetryRoutes(telemetry);

    CompletableFuture<Void> warmUp =
        NodeMain.sharesFewCores(context)
            ? CompletableFuture.allOf()
            : ApiWarmUp.startWarmUp(context, access);
    RenewalServer.startIfEnabled(context, access, revocations::isCurrent);
    var console = new ConsoleServer(context, revocations::isCurrent);
    console.start(
        client,
        telemetry,
        instructionRoutes,
        statementRoutes,
        NodeProcesses.createJavaCommand(REPLAY_JVM_OPTIONS, ExplanationWorker.class.getName()));
    ApiServer server =
        ApiServer.start(
            context,
            revocations::isCurrent,
            router -> {
              console.registerLinkRoute(router);
              instructionRoutes.register(router);
              new FleetRoutes(access).register(router);
              telemetryRoutes.register(router);
              new DeclarationRoutes(access).register(router);
              new RestrictionRoutes(access).register(router);
              AdministrationRoutes.register(router, access, context);
              statementRoutes.register(router);
              new MeterCorrectionRoutes(access).register(router);
              new RulesetRoutes(access, context.getSettings().periodSeconds()).register(router);
              new MarketRoutes(context.getSettings(), access, statementRoutes.getSettlers())
                  .register(router);
            });
    context.setStatusSource(
        () -> new NodeStatus(warmUp.isDone() && client.hasQuorum(), server.getStatusDetails()));
    return server.getEndpoints();
  }
}
