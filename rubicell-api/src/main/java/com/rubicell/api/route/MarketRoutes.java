package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.FleetStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.market.MarketCsv;
import com.rubicell.settler.query.SettlerClient;
import java.io.IOException;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** Imports and shows prices and baselines. An invalid file journals nothing. */
public final class MarketRoutes {
  /** Leaves room for a download of the whole market as JSON. */
  private static final int MAX_BODY_BYTES = 128 << 20;

  private static final int DEFAULT_PERIOD_COUNT = 48;
  private static final int MAX_DERIVED_DAY_COUNT = 7;

  private enum Input {
    SYSTEM_PRICES,
    BASELINES,
    BID_OFFER_PRICES
  }

  private record Upload(
      ApiRequest request,
      long importId,
      long firstPeriod,
      Iterator<? extends DispatchEntry> entries,
      MarketImportReport report) {}

  private final ClusterSettings settings;
  private final DispatchAccess access;
  private final SettlerClient settlers;

  public MarketRoutes(ClusterSettings settings, DispatchAccess access, SettlerClient settlers) {
    this.settlers = settlers;
    this.settings = settings;
    this.access = access;
  }

  public void register(ApiRouter router) {
    for (Input input : Input.values()) {
      String path = "/v1/market/" + input.name().toLowerCase(Locale.ROOT).replace('_', '-');
      router.addPost(
          path + "?import_id",
          ApiRouter.ADMINISTRATORS,
          MAX_BODY_BYTES,
          request ->
              access.fetchReply(
                  request,
                  new DispatchRequest.GetFleet(1),
                  FleetStatus.class,
                  fleet -> importFile(request, input, fleet)));
    }
    router.addPost(
        "/v1/market/baselines/from-history?days&import_id",
        ApiRouter.ADMINISTRATORS,
        0,
        request ->
            access.fetchReply(
                request,
                new DispatchRequest.GetFleet(1),
                FleetStatus.class,
                fleet -> importDerivedBaselines(request, fleet)));
    router.addGet(
        "/v1/regions/:id/market-inputs?first_period&period_count",
        ApiRouter.READERS,
        this::listValues);
  }

  /** Parses on a worker thread, because the HTTP thread also carries instructions. */
  private void importFile(ApiRequest request, Input input, FleetStatus fleet) {
    Optional<String> callerImportId = ImportIds.findCallerImportId(request);
    request
        .getRouting()
        .vertx()
        .executeBlocking(() -> parseUpload(request, input, fleet, callerImportId))
        .onSuccess(upload -> request.resume(() -> sendNextEntry(upload)))
        .onFailure(request.getRouting()::fail);
  }

  private Upload parseUpload(
      ApiRequest request, Input input, FleetStatus fleet, Optional<String> callerImportId) {
    int periodSeconds = settings.periodSeconds();
    long currentPeriod = fleet.timeMillis() / 1_000 / periodSeconds;
    long firstPeriod =
        switch (input) {
          case SYSTEM_PRICES -> settings.settlementStartSecond() / periodSeconds;
          case BASELINES -> currentPeriod;
          case BID_OFFER_PRICES -> Math.min(currentPeriod, fleet.firstUnconfirmedPeriod());
        };
    List<String> regionIds = fleet.regions().stream().map(RegionStatus::regionId).toList();
    var csv = new MarketCsv(request.getCaller().toString(), periodSeconds, firstPeriod, regionIds);
    List<? extends DispatchEntry> entries =
        switch (input) {
          case SYSTEM_PRICES -> csv.parseSystemPrices("system prices", request.getBody());
          case BASELINES -> csv.parseBaselines("baselines", request.getBody());
          case BID_OFFER_PRICES -> csv.parseBidOfferPrices("bid-offer prices", request.getBody());
        };
    List<String> skippedUnits = csv.listSkippedUnits();
    if (entries.isEmpty() && !skippedUnits.isEmpty()) {
      throw DispatchAccess.createRejection(
          "the file has no current or future row for a region of the fleet; these units are not regions: "
              + Fields.abbreviateText(String.join(", ", skippedUnits)));
    }
    return new Upload(
        request,
        ImportIds.computeImportId(request, callerImportId, input.name()),
        input == Input.SYSTEM_PRICES ? firstPeriod : currentPeriod + 1,
        entries.iterator(),
        new MarketImportReport(
            periodSeconds, regionIds, skippedUnits, MarketCsv.listWarnings(request.getBody())));
  }

  private void importDerivedBaselines(ApiRequest request, FleetStatus fleet) {
    long dayCount = request.getLongParameter("days", 1, 0, MAX_DERIVED_DAY_COUNT);
    long importId =
        ImportIds.computeImportId(
            request, ImportIds.findCallerImportId(request), "history", Long.toString(dayCount));
    Thread.startVirtualThread(
        () -> {
          try {
            Upload upload = deriveUpload(request, fleet, dayCount, importId);
            request.resume(() -> sendNextEntry(upload));
          } catch (IOException e) {
            request.sendProblem(new ApiException(503, "no_quorum", String.valueOf(e.getMessage())));
          } catch (RuntimeException e) {
            request.resume(
                () -> {
                  throw e;
                });
          }
        });
  }

  private Upload deriveUpload(ApiRequest request, FleetStatus fleet, long dayCount, long importId)
      throws IOException {
    int periodSeconds = settings.periodSeconds();
    long second = fleet.timeMillis() / 1_000;
    long firstPeriod = second / periodSeconds + 1;
    long endPeriod =
        Math.ceilDiv(
            LondonCalendar.computeDayStartSecond(
                LondonCalendar.computeSettlementDate(second).plusDays(dayCount + 1)),
            periodSeconds);
    List<String> regionIds = fleet.regions().stream().map(RegionStatus::regionId).toList();
    Fields.requireRange(
        "the number of periods times regions",
        (endPeriod - firstPeriod) * regionIds.size(),
        0,
        MarketCsv.MAX_VALUE_COUNT);
    List<DerivedBaseline> entries =
        new BaselineDerivation(settlers, periodSeconds)
            .deriveBaselines(request.getCaller().toString(), firstPeriod, endPeriod, regionIds);
    if (entries.stream().allMatch(entry -> entry.regions().isEmpty())) {
      throw DispatchAccess.createRejection(
          "no period from "
              + formatPeriodStart(firstPeriod)
              + " to "
              + formatPeriodStart(endPeriod)
              + " has a like day with 90% of its readings and no instruction");
    }
    int[] derivedCounts = new int[regionIds.size()];
    entries.forEach(
        entry -> entry.regions().forEach(level -> derivedCounts[level.regionIndex()]++));
    List<String> warnings =
        IntStream.range(0, regionIds.size())
            .filter(region -> derivedCounts[region] < entries.size())
            .mapToObj(
                region ->
                    "region %s has no usable like day for %s of the %s periods, whose baselines are unchanged"
                        .formatted(
                            regionIds.get(region),
                            entries.size() - derivedCounts[region],
                            entries.size()))
            .toList();
    return new Upload(
        request,
        importId,
        firstPeriod,
        entries.stream().filter(entry -> !entry.regions().isEmpty()).iterator(),
        new MarketImportReport(periodSeconds, regionIds, List.of(), warnings));
  }

  private void sendNextEntry(Upload upload) {
    if (upload.entries().hasNext()) {
      sendEntry(upload, upload.entries().next());
    } else if (upload.report().hasOnlyBegunPeriods()) {
      throw DispatchAccess.createRejection(
          "the file has no row for a period from "
              + formatPeriodStart(upload.firstPeriod())
              + ", the first that accepts this input");
    } else {
      upload.request().sendJson(200, upload.report().toJson());
    }
  }

  private void sendEntry(Upload upload, DispatchEntry entry) {
    access.fetchResult(
        upload.request(),
        new DispatchRequest.ImportMarketValues(entry, upload.importId()),
        reply -> {
          if (reply instanceof DispatchReply.Rejected rejected) {
            throw DispatchAccess.createRejection(rejected.detail());
          }
          upload.report().addResult((MarketImport) reply);
          sendNextEntry(upload);
        });
  }

  private void listValues(ApiRequest request) {
    String regionId = request.getPathParameter("id");
    long maxPeriod = Instruction.MAX_TIME_MILLIS / 1_000 / settings.periodSeconds();
    var query =
        new DispatchRequest.ListMarketValues(
            regionId,
            request.getLongParameter("first_period", 0, 0, maxPeriod),
            (int)
                request.getLongParameter(
                    "period_count",
                    DEFAULT_PERIOD_COUNT,
                    1,
                    DispatchRequest.ListMarketValues.MAX_PERIOD_COUNT));
    access.sendQuery(request, query, MarketValues.class, values -> formatValues(regionId, values));
  }

  private JsonNode formatValues(String regionId, MarketValues reply) {
    if (reply.periods().isEmpty()) {
      throw new ApiException(
          404, "not_found", "there is no region '" + Fields.abbreviateText(regionId) + "'");
    }
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("region_id", regionId);
    ArrayNode periods = body.putArray("periods");
    for (MarketValues.PeriodValues values : reply.periods()) {
      ObjectNode json =
          periods
              .addObject()
              .put("period", values.period())
              .put("period_start", formatPeriodStart(values.period()))
              .put("algorithm", values.algorithm())
              .put("fixed", values.isFixed());
      values
          .prices()
          .ifPresent(
              prices ->
                  json.put(
                          "offer_price_per_mwh",
                          MarketImportReport.formatPrice(prices.offerPrice()))
                      .put("bid_price_per_mwh", MarketImportReport.formatPrice(prices.bidPrice()))
                      .set("pairs", MarketImportReport.formatPairs(values.pairs())));
      values
          .measuredBaseline()
          .ifPresent(
              measured ->
                  json.putObject("measured_baseline")
                      .put("power_w", measured.watts())
                      .put("from", Instant.ofEpochSecond(measured.startSecond()).toString())
                      .put("to", Instant.ofEpochSecond(measured.endSecond()).toString()));
      ArrayNode baseline = json.putArray("baseline");
      for (Baseline.Segment segment : values.baseline()) {
        baseline
            .addObject()
            .put("start_offset_s", segment.startOffsetSeconds())
            .put("end_offset_s", segment.endOffsetSeconds())
            .put("start_w", segment.startWatts())
            .put("end_w", segment.endWatts());
      }
    }
    return body;
  }

  private String formatPeriodStart(long period) {
    return Instant.ofEpochSecond(period * settings.periodSeconds()).toString();
  }
}
