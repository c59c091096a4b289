package com.rubicell.api.route;

import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.transport.NodeContext;
import java.util.List;
import java.util.function.Function;

/** Endpoints that journal one administrative entry with its caller. */
public final class AdministrationRoutes {
  private AdministrationRoutes() {}

  public static void register(ApiRouter router, DispatchAccess access, NodeContext node) {
    RevocationRoute.register(router, access);
    router.addGet("/v1/change-version", ApiRouter.READERS, access::sendChangeVersion);
    addEndpoint(
        router,
        access,
        "/v1/revisions",
        request -> new RevisionRequest(parseEmptyRequest(request)));
    addEndpoint(
        router,
        access,
        "/v1/rebalance",
        request -> ShardRebalance.createProposal(parseEmptyRequest(request)));
    addEndpoint(
        router,
        access,
        "/v1/shards",
        request -> {
          int shard =
              (int)
                  new JsonFields(request.parseJsonBody(), List.of("shard"))
                      .getInteger("shard", 1, ShardAddition.MAX_SHARD_COUNT);
          if (!node.getConfiguration()
              .getTopology()
              .getNodes()
              .containsAll(node.getSettings().getMeteringReplicas(shard))) {
            throw ApiException.createInvalid(
                "shard is "
                    + shard
                    + ", but [hosts] on "
                    + node.getNodeId()
                    + " does not list its replicas");
          }
          return new ShardAddition(request.getCaller().toString(), shard);
        });
  }

  /** Refuses every field by name, and returns the caller. */
  private static String parseEmptyRequest(ApiRequest request) {
    if (request.getBody().length > 0) {
      var _ = new JsonFields(request.parseJsonBody(), List.of());
    }
    return request.getCaller().toString();
  }

  private static void addEndpoint(
      ApiRouter router,
      DispatchAccess access,
      String path,
      Function<ApiRequest, DispatchEntry> parser) {
    router.addPost(
        path,
        ApiRouter.ADMINISTRATORS,
        1024,
        request -> access.sendCommand(request, new DispatchRequest.Append(parser.apply(request))));
  }
}
