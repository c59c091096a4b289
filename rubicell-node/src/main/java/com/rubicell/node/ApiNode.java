package com.rubicell.node;

import com.rubicell.api.AdministrationRoutes;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.ApiServer;
import com.rubicell.api.DispatchAccess;
import com.rubicell.api.FleetRoutes;
import com.rubicell.api.InstructionRoutes;
import com.rubicell.api.MarketRoutes;
import com.rubicell.api.RulesetRoutes;
import com.rubicell.api.StatementRoutes;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.protocol.Environment;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Assembles an api node. */
public final class ApiNode {
  private ApiNode() {}

  /** Returns the endpoints that the node serves. */
  public static List<ApiRouter.Endpoint> start(NodeContext context)
      throws IOException, InterruptedException {
    Environment environment = context.getEnvironment();
    var client =
        new DispatchClient(
            environment,
            context.getSettings(),
            new LeaderTracker(environment, context.getSettings()));
    client.setRevocationListener(context.getRevocations()::revoke);
    var access = new DispatchAccess(environment, client);
    var instructionRoutes = new InstructionRoutes(context, client, access);
    var statementRoutes = new StatementRoutes(context);
    context.setStatusSource(() -> new NodeStatus(client.hasQuorum(), Map.of()));
    return ApiServer.start(
        context,
        router -> {
          instructionRoutes.register(router);
          new FleetRoutes(access).register(router);
          AdministrationRoutes.register(router, access, context);
          statementRoutes.register(router);
          new RulesetRoutes(access, context.getSettings().periodSeconds()).register(router);
          new MarketRoutes(context, client, access).register(router);
        });
  }
}
