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
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionAvailability;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Endpoints that enrol, change and describe batteries and regions. */
public final class FleetRoutes {
  /** Generated Python clients write the offset of a query parameter without a colon. */
  private static final DateTimeFormatter START_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][XX]")
          .toFormatter()
          .withResolverStyle(ResolverStyle.STRICT);

  private static final int MAX_CONFLICT_COUNT = 10_000;
  private static final int MAX_FILE_ROW_COUNT =
      FleetImportPart.MAX_ROW_COUNT * FleetImportPart.MAX_PART_COUNT;

  private final DispatchAccess access;

  public FleetRoutes(DispatchAccess access) {
    this.access = access;
  }

  public void register(ApiRouter router) {
    router.addPost(
        "/v1/fleet?allow_changes&enrolled_from&import_id",
        ApiRouter.ADMINISTRATORS,
        CsvReader.MAX_FILE_BYTES,
        this::handleImport);
    for (DispatchRequest.BatteryAction action : DispatchRequest.BatteryAction.values()) {
      router.addPost(
          "/v1/fleet/" + action.name().toLowerCase(Locale.ROOT),
          ApiRouter.ADMINISTRATORS,
          1 << 20,
          request -> access.sendCommand(request, parseChange(request, action)));
    }
    router.addGet("/v1/batteries?offset&limit", ApiRouter.READERS, this::handleBatteryPage);
    router.addGet("/v1/batteries/:id", ApiRouter.READERS, this::handleBattery);
    router.addGet(
        "/v1/regions?duration_s&start_at",
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.GetFleet(
                    (int) request.getLongParameter("duration_s", 1800, 1, 86_400),
                    request.findParameter("start_at").map(FleetRoutes::parseStartMillis)),
                DispatchReply.FleetStatus.class,
                FleetRoutes::formatFleet));
  }

  private void handleImport(ApiRequest request) {
    Optional<Long> enrolledFromSecond =
        request
            .findParameter("enrolled_from")
            .map(_ -> request.getLongParameter("enrolled_from", 0, 0, Long.MAX_VALUE));
    boolean allowChanges = request.getBooleanParameter("allow_changes");
    Optional<String> callerImportId = ImportIds.findCallerImportId(request);
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    request
        .getRouting()
        .vertx()
        .executeBlocking(
            () -> {
              FleetCsv.checkLineCount("fleet", request.getBody(), MAX_FILE_ROW_COUNT);
              List<FleetRow> fileRows = FleetCsv.parse("fleet", request.getBody());
              FleetCsv.listIgnoredColumns(request.getBody())
                  .forEach(answer.putArray("ignored_columns")::add);
              FleetCsv.listWarnings(fileRows, request.getBody())
                  .forEach(answer.putArray("warnings")::add);
              List<FleetImportPart.Row> rows =
                  fileRows.stream()
                      .map(FleetRoutes::convertRow)
                      // Neighbouring indexes in one region make reading batches smaller.
                      .sorted(Comparator.comparing(FleetImportPart.Row::regionId))
                      .toList();
              Fields.requireRange("the number of rows", rows.size(), 1, MAX_FILE_ROW_COUNT);
              List<List<FleetImportPart.Row>> parts =
                  rows.stream()
                      .gather(Gatherers.windowFixed(FleetImportPart.MAX_ROW_COUNT))
                      .toList();
              long importId =
                  ImportIds.computeImportId(
                      request,
                      callerImportId,
                      Boolean.toString(allowChanges),
                      enrolledFromSecond.map(String::valueOf).orElse(""));
              boolean keepsHubs = !FleetCsv.hasHubColumn(request.getBody());
              return IntStream.range(0, parts.size())
                  .mapToObj(
                      index ->
                          new FleetImportPart(
                              request.getCaller().toString(),
                              importId,
                              index,
                              parts.size(),
                              enrolledFromSecond,
                              allowChanges,
                              parts.get(index)))
                  .<DispatchRequest.Command>map(
                      part ->
                          keepsHubs
                              ? new DispatchRequest.StagePartWithoutHubs(part)
                              : new DispatchRequest.Append(part))
                  .toList();
            })
        .onSuccess(commands -> stageParts(request, commands.iterator(), answer))
        .onFailure(request.getRouting()::fail);
  }

  private void stageParts(
      ApiRequest request, Iterator<DispatchRequest.Command> commands, ObjectNode answer) {
    access.sendCommands(
        request,
        commands,
        answer,
        rejected ->
            collectConflicts(
                request, commands, rejected.detail(), new ArrayList<>(rejected.batteryErrors())));
  }

  /**
   * Adds the conflicts of the parts that were not sent to {@code errors}, then reports them all.
   */
  private void collectConflicts(
      ApiRequest request,
      Iterator<DispatchRequest.Command> unsentCommands,
      String detail,
      List<DispatchReply.BatteryError> errors) {
    if (errors.isEmpty() || !unsentCommands.hasNext()) {
      reportRejection(request, new DispatchReply.Rejected(detail, errors));
    } else if (errors.size() >= MAX_CONFLICT_COUNT) {
      reportRejection(
          request,
          new DispatchReply.Rejected(
              detail + "; the search stopped after " + errors.size() + " conflicts", errors));
    } else {
      access.fetchReply(
          request,
          createConflictQuery(unsentCommands.next()),
          DispatchReply.Rejected.class,
          reply -> {
            errors.addAll(reply.batteryErrors());
            collectConflicts(request, unsentCommands, detail, errors);
          });
    }
  }

  private static DispatchRequest.Query createConflictQuery(DispatchRequest.Command command) {
    return command instanceof DispatchRequest.StagePartWithoutHubs(FleetImportPart part)
        ? new DispatchRequest.FindImportConflicts(part, /* keepsHubs= */ true)
        : new DispatchRequest.FindImportConflicts(
            (FleetImportPart) ((DispatchRequest.Append) command).entry(), /* keepsHubs= */ false);
  }

  /** Reads the file again to name the line of each battery that the leader rejected. */
  private static void reportRejection(ApiRequest request, DispatchReply.Rejected rejected) {
    Map<String, String> errorById = new HashMap<>();
    rejected.batteryErrors().forEach(error -> errorById.put(error.batteryId(), error.detail()));
    request
        .getRouting()
        .vertx()
        .executeBlocking(
            () ->
                CsvReader.parse(
                    "fleet",
                    request.getBody(),
                    FleetCsv.REQUIRED_COLUMNS,
                    row -> {
                      String batteryId = row.getIdentifier("battery_id");
                      if (errorById.containsKey(batteryId)) {
                        throw new IllegalArgumentException(
                            batteryId + ": " + errorById.get(batteryId));
                      }
                      return batteryId;
                    }))
        .onComplete(
            result ->
                request.sendProblem(
                    DispatchAccess.createRejection(
                        rejected.detail()
                            + (result.failed() ? "\n" + result.cause().getMessage() : ""))));
  }

  private static DispatchRequest.ChangeBatteries parseChange(
      ApiRequest request, DispatchRequest.BatteryAction action) {
    var fields =
        new JsonFields(
            request.parseJsonBody(),
            action == DispatchRequest.BatteryAction.EXCLUDE
                ? List.of("battery_ids", "until")
                : List.of("battery_ids"));
    return new DispatchRequest.ChangeBatteries(
        request.getCaller().toString(),
        action,
        fields.getTexts("battery_ids"),
        fields.hasField("until") ? Optional.of(fields.getTimeMillis("until")) : Optional.empty());
  }

  private static FleetImportPart.Row convertRow(FleetRow row) {
    return new FleetImportPart.Row(
        row.batteryId(),
        row.regionId(),
        new BatteryRating(
            row.maxChargeWatts(),
            row.maxDischargeWatts(),
            row.capacityWattHours(),
            row.hubId().orElse("")),
        row.reserveWattHours(),
        row.zoneId(),
        row.householdId());
  }

  private void handleBattery(ApiRequest request) {
    String batteryId = request.getPathParameter("id");
    Fields.requireIdentifier("battery_id", batteryId);
    access.sendQuery(
        request,
        new DispatchRequest.FindBatteries(List.of(batteryId)),
        DispatchReply.Batteries.class,
        reply -> {
          if (reply.batteries().isEmpty()) {
            throw new ApiException(404, "not_found", "battery '" + batteryId + "' is not enrolled");
          }
          return formatBattery(reply.batteries().getFirst());
        });
  }

  private void handleBatteryPage(ApiRequest request) {
    access.sendQuery(
        request,
        new DispatchRequest.ListBatteries(
            (int) request.getLongParameter("offset", 0, 0, Integer.MAX_VALUE),
            (int)
                request.getLongParameter("limit", 100, 1, DispatchRequest.ListBatteries.MAX_LIMIT)),
        DispatchReply.Batteries.class,
        reply -> {
          ObjectNode page = JsonNodeFactory.instance.objectNode();
          reply.batteries().stream()
              .map(FleetRoutes::formatBattery)
              .forEach(page.putArray("batteries")::add);
          return page;
        });
  }

  private static ObjectNode formatBattery(DispatchReply.BatteryStatus battery) {
    BatteryRating rating = battery.rating();
    return JsonNodeFactory.instance
        .objectNode()
        .put("battery_id", battery.batteryId())
        .put("region_id", battery.regionId())
        .put("next_region_id", battery.nextRegionId().orElse(null))
        .put("shard", battery.shard())
        .put("max_charge_w", rating.maxChargeWatts())
        .put("max_discharge_w", rating.maxDischargeWatts())
        .put("capacity_wh", rating.capacityWattHours())
        .put("reserve_wh", battery.reserveWattHours())
        .put("hub_id", rating.hubId())
        .put("zone_id", battery.zoneId())
        .put("household_id", battery.householdId())
        .put("enrolled_from", OutcomeFormatter.formatTime(1000 * battery.enrolledFromSecond()))
        .put("availability", RegionAvailability.getLabel(battery.availability()))
        .put("excluded", battery.excluded())
        .put(
            "excluded_until",
            battery.excludedUntilMillis().map(OutcomeFormatter::formatTime).orElse(null))
        .put("retired", battery.retired());
  }

  private static long parseStartMillis(String text) {
    long startMillis;
    try {
      // The plus sign of an offset arrives as a space unless the caller percent-encodes it.
      startMillis =
          OffsetDateTime.parse(text.replace(' ', '+'), START_FORMAT).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "start_at must be an RFC 3339 time with an offset, such as 2027-01-08T17:00:00Z, but was '"
              + Fields.abbreviateText(text)
              + "'",
          e);
    }
    if (startMillis > System.currentTimeMillis() + InstructionRequest.MAX_LEAD_MILLIS) {
      throw new IllegalArgumentException(
          "start_at must be at most 48 hours ahead, but was '" + text + "'");
    }
    return startMillis;
  }

  public static JsonNode formatFleet(DispatchReply.FleetStatus fleet) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("index", fleet.index())
            .put("time", OutcomeFormatter.formatTime(fleet.timeMillis()))
            .put("shard_count", fleet.shardCount())
            .put("last_seal", fleet.lastSealNumber());
    ArrayNode regions = body.putArray("regions");
    for (DispatchReply.RegionStatus region : fleet.regions()) {
      regions
          .addObject()
          .put("region_id", region.regionId())
          .put("battery_count", region.countBatteries())
          .put("available_count", region.availableCount())
          .put("offline_count", region.offlineCount())
          .put("slow_link_count", region.slowLinkCount())
          .put("not_delivering_count", region.notDeliveringCount())
          .put("clock_skew_count", region.clockSkewCount())
          .put("identity_conflict_count", region.identityConflictCount())
          .put("excluded_count", region.excludedCount())
          .put("export_capacity_w", region.exportCapacityWatts())
          .put("import_capacity_w", region.importCapacityWatts())
          .put("required_w", region.requiredWatts())
          .put("instruction_index", region.instructionIndex())
          .put("instructed_w", region.instructedWatts())
          .put("shortfall_w", region.shortfallWatts())
          .put("excess_w", region.excessWatts())
          .put("metered_w", region.meteredWatts())
          .put("released_w", region.releasedWatts())
          .put("unresponsive_w", region.unresponsiveWatts())
          .put("reporting_count", region.reportingCount())
          .set("delivery", OutcomeFormatter.formatDelivery(region.delivery()));
    }
    return body;
  }
}
