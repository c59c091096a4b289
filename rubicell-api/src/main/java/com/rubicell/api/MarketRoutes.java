package com.rubicell.api;

import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply.FleetStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.settlement.market.MarketCsv;
import com.rubicell.transport.NodeContext;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Imports the market inputs of {@code gb-balancing/1} from CSV. An invalid file journals nothing.
 */
public final class MarketRoutes {
  private static final int MAX_BODY_BYTES = 32 << 20;

  private enum Input {
    SYSTEM_PRICES,
    BASELINES,
    BID_OFFER_PRICES
  }

  private final NodeContext node;
  private final DispatchClient client;
  private final DispatchAccess access;

  public MarketRoutes(NodeContext node, DispatchClient client, DispatchAccess access) {
    this.node = node;
    this.client = client;
    this.access = access;
  }

  public void register(ApiRouter router) {
    for (Input input : Input.values()) {
      String path = "/v1/market/" + input.name().toLowerCase(Locale.ROOT).replace('_', '-');
      router.addPost(
          path,
          ApiRouter.ADMINISTRATORS,
          MAX_BODY_BYTES,
          request -> node.getEnvironment().execute(() -> fetchRegions(request, input)));
    }
  }

  private void fetchRegions(ApiRequest request, Input input) {
    client.sendQuery(
        new DispatchRequest.GetFleet(1),
        FleetStatus.class,
        fleet -> request.resume(() -> importFile(request, input, fleet)));
  }

  /** Parses on a worker thread, because the HTTP thread also carries instructions. */
  private void importFile(ApiRequest request, Input input, Optional<FleetStatus> reply) {
    FleetStatus fleet =
        reply.orElseThrow(() -> new ApiException(503, "no_quorum", "no dispatch leader answered"));
    request
        .getRouting()
        .vertx()
        .executeBlocking(() -> parseEntries(request, input, fleet))
        .onSuccess(
            entries ->
                access.sendCommands(
                    request, entries.stream().map(DispatchRequest.Append::new).iterator()))
        .onFailure(request.getRouting()::fail);
  }

  private List<? extends DispatchEntry> parseEntries(
      ApiRequest request, Input input, FleetStatus fleet) {
    int periodSeconds = node.getSettings().periodSeconds();
    // A system price may arrive at any time. The other inputs are frozen when their period begins.
    long firstPeriod =
        input == Input.SYSTEM_PRICES
            ? node.getSettings().settlementStartSecond() / periodSeconds
            : fleet.timeMillis() / 1_000 / periodSeconds + 1;
    var csv =
        new MarketCsv(
            request.getCaller().toString(),
            periodSeconds,
            firstPeriod,
            fleet.regions().stream().map(RegionStatus::regionId).toList());
    List<? extends DispatchEntry> entries =
        switch (input) {
          case SYSTEM_PRICES -> csv.parseSystemPrices("system prices", request.getBody());
          case BASELINES -> csv.parseBaselines("baselines", request.getBody());
          case BID_OFFER_PRICES -> csv.parseBidOfferPrices("bid-offer prices", request.getBody());
        };
    if (entries.isEmpty()) {
      throw new ApiException(
          422,
          "rejected",
          "the file has no row for a period from "
              + Instant.ofEpochSecond(firstPeriod * periodSeconds)
              + ", the first that accepts this input");
    }
    return entries;
  }
}
