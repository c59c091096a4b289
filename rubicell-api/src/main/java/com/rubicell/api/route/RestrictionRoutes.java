package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.BatteryError;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions.Filter;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.dispatch.request.RestrictionSummary;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.RestrictionCsv;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import io.vertx.core.Future;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Endpoints that add, list and end restrictions. */
public final class RestrictionRoutes {
  /** Holds the most restrictions and batteries of one request, with the longest ids. */
  private static final int MAX_BODY_BYTES = 20 << 20;

  private static final int MAX_LISTED_ERROR_COUNT = 20;
  private static final String SOURCE_NAME = "restrictions";

  private final DispatchAccess access;

  public RestrictionRoutes(DispatchAccess access) {
    this.access = access;
  }

  public void register(ApiRouter router) {
    registerListing(router);
    router.addPost(
        "/v1/restrictions", ApiRouter.ADMINISTRATORS, MAX_BODY_BYTES, this::handleAddition);
    router.addPost(
        "/v1/restrictions/import", ApiRouter.ADMINISTRATORS, MAX_BODY_BYTES, this::handleImport);
    router.addPost(
        "/v1/restrictions/end", ApiRouter.ADMINISTRATORS, MAX_BODY_BYTES, this::handleEnd);
  }

  public void registerListing(ApiRouter router) {
    router.addGet("/v1/restrictions/:id", ApiRouter.READERS, this::handleLookup);
    router.addGet(
        "/v1/restrictions?zone_id&battery_id&region_id&include_ended&after&limit",
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                parseQuery(request),
                DispatchReply.class,
                reply -> {
                  if (reply instanceof Rejected rejected) {
                    throw new ApiException(404, "not_found", rejected.detail());
                  }
                  return formatPage((RestrictionPage) reply);
                }));
  }

  private static ListRestrictions parseQuery(ApiRequest request) {
    List<Filter> filters =
        Stream.of(Filter.ZONE_ID, Filter.BATTERY_ID, Filter.REGION_ID)
            .filter(filter -> request.findParameter(getParameterName(filter)).isPresent())
            .toList();
    if (filters.size() > 1) {
      throw ApiException.createInvalid(
          "at most one of zone_id, battery_id and region_id may be given, but "
              + filters.size()
              + " were");
    }
    Filter filter = filters.isEmpty() ? Filter.NONE : filters.getFirst();
    return new ListRestrictions(
        filter,
        parseOptionalId(request, getParameterName(filter)),
        request.getBooleanParameter("include_ended"),
        parseOptionalId(request, "after"),
        (int) request.getLongParameter("limit", 100, 1, ListRestrictions.MAX_LIMIT));
  }

  private static String getParameterName(Filter filter) {
    return filter.name().toLowerCase(Locale.ROOT);
  }

  private static String parseOptionalId(ApiRequest request, String name) {
    String value = request.findParameter(name).orElse("");
    Fields.requireIdentifierOrEmpty(name, value);
    return value;
  }

  private void handleLookup(ApiRequest request) {
    String id = request.getPathParameter("id");
    Fields.requireIdentifier("restriction_id", id);
    access.sendQuery(
        request,
        new ListRestrictions(Filter.RESTRICTION_ID, id, /* includesEnded= */ true, "", 1),
        RestrictionPage.class,
        page -> {
          if (page.restrictions().isEmpty()) {
            throw new ApiException(
                404, "not_found", "no retained restriction has the id '" + id + "'");
          }
          return formatRestriction(page.restrictions().getFirst(), page.timeMillis());
        });
  }

  private void handleAddition(ApiRequest request) {
    var fields = new JsonFields(request.parseJsonBody(), RestrictionCsv.COLUMNS);
    var restriction =
        new Restriction(
            fields.getText("restriction_id"),
            fields.hasField("zone_id") ? fields.getText("zone_id") : "",
            fields.hasArrayField("battery_ids") ? fields.getTexts("battery_ids") : List.of(),
            fields.hasField("start_at")
                ? Optional.of(fields.getTimeMillis("start_at"))
                : Optional.empty(),
            fields.getTimeMillis("end_at"),
            parseValue(fields, "max_export_w"),
            parseValue(fields, "max_import_w"),
            parseValue(fields, "reserve_wh"));
    addRestrictions(
        request,
        List.of(RestrictionCsv.requirePlausibleUnits(restriction)),
        JsonNodeFactory.instance.objectNode(),
        rejected -> reportRejection(request, rejected));
  }

  private static Optional<Integer> parseValue(JsonFields fields, String name) {
    return fields.hasField(name)
        ? Optional.of((int) fields.getInteger(name, 0, BatteryRating.MAX_VALUE))
        : Optional.empty();
  }

  private void handleImport(ApiRequest request) {
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    runOnWorker(
            request,
            () -> {
              List<Restriction> restrictions =
                  RestrictionCsv.parse(SOURCE_NAME, request.getBody(), Map.of());
              RestrictionCsv.listIgnoredColumns(request.getBody())
                  .forEach(answer.putArray("ignored_columns")::add);
              ArrayNode warnings = answer.putArray("warnings");
              CsvReader.findTruncationWarning(request.getBody()).ifPresent(warnings::add);
              RestrictionCsv.findSmallLimitWarning(restrictions).ifPresent(warnings::add);
              return restrictions;
            })
        .onSuccess(
            restrictions ->
                request.resume(
                    () ->
                        addRestrictions(
                            request,
                            restrictions,
                            answer,
                            rejected -> reportLines(request, rejected))))
        .onFailure(request.getRouting()::fail);
  }

  private void addRestrictions(
      ApiRequest request,
      List<Restriction> restrictions,
      ObjectNode answer,
      Consumer<Rejected> rejectionHandler) {
    String caller = request.getCaller().toString();
    Consumer<DispatchReply.CommandResult> resultHandler =
        result -> {
          if (result instanceof Rejected rejected) {
            rejectionHandler.accept(rejected);
          } else {
            runOnWorker(
                    request,
                    () ->
                        (formatAddition(answer, restrictions, (RestrictionsAdded) result) + "\n")
                            .getBytes(StandardCharsets.UTF_8))
                .onSuccess(body -> request.sendBytes(200, "application/json", body))
                .onFailure(request.getRouting()::fail);
          }
        };
    runOnWorker(
            request,
            () -> RestrictionParts.divideAddition(new RestrictionAddition(caller, restrictions)))
        .onSuccess(
            entry ->
                request.resume(() -> access.fetchResult(request, new Append(entry), resultHandler)))
        .onFailure(request.getRouting()::fail);
  }

  private void handleEnd(ApiRequest request) {
    List<String> ids =
        new JsonFields(request.parseJsonBody(), List.of("restriction_ids"))
            .getTexts("restriction_ids");
    access.fetchResult(
        request,
        new Append(
            RestrictionParts.divideEnd(new RestrictionEnd(request.getCaller().toString(), ids))),
        result -> {
          if (result instanceof Rejected rejected) {
            reportRejection(request, rejected);
          } else {
            request.sendJson(
                200,
                JsonNodeFactory.instance
                    .objectNode()
                    .put("index", ((DispatchReply.Committed) result).index()));
          }
        });
  }

  private static void reportRejection(ApiRequest request, Rejected rejected) {
    request.sendProblem(
        DispatchAccess.createRejection(
            rejected.detail()
                + rejected.batteryErrors().stream()
                    .limit(MAX_LISTED_ERROR_COUNT)
                    .map(error -> "\n" + error.batteryId() + ": " + error.detail())
                    .collect(Collectors.joining())));
  }

  /** Reads the file again to name the line of each restriction that the leader rejected. */
  private static void reportLines(ApiRequest request, Rejected rejected) {
    runOnWorker(
            request,
            () ->
                RestrictionCsv.parse(
                    SOURCE_NAME,
                    request.getBody(),
                    rejected.batteryErrors().stream()
                        .collect(Collectors.toMap(BatteryError::batteryId, BatteryError::detail))))
        .onComplete(
            result ->
                request.sendProblem(
                    DispatchAccess.createRejection(
                        rejected.detail()
                            + (result.failed() ? "\n" + result.cause().getMessage() : ""))));
  }

  private static <T> Future<T> runOnWorker(ApiRequest request, Callable<T> task) {
    return request.getRouting().vertx().executeBlocking(task);
  }

  private static ObjectNode formatAddition(
      ObjectNode answer, List<Restriction> restrictions, RestrictionsAdded result) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("index", result.index())
            .put("added_count", result.addedCount());
    ArrayNode elements = json.putArray("restrictions");
    for (int i = 0; i < restrictions.size(); i++) {
      elements
          .addObject()
          .put("restriction_id", restrictions.get(i).restrictionId())
          .put("guaranteed_from", OutcomeFormatter.formatTime(result.guaranteedMillis()[i]));
    }
    ArrayNode atRisk = json.putArray("at_risk");
    result
        .atRisk()
        .forEach(deficit -> atRisk.add(ScheduleFormatter.formatDeficit(deficit, result.ids())));
    return json.setAll(answer);
  }

  private static ObjectNode formatPage(RestrictionPage page) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", OutcomeFormatter.formatTime(page.timeMillis()))
            .put("next_after", page.nextAfterId().orElse(null));
    ArrayNode elements = json.putArray("restrictions");
    page.restrictions()
        .forEach(summary -> elements.add(formatRestriction(summary, page.timeMillis())));
    return json;
  }

  /** Adds the fields of the event at {@code timeMillis} to {@code json}. */
  static void putEvent(ObjectNode json, DispatchEvent.RestrictionsChanged event, long timeMillis) {
    ArrayNode elements =
        json.put("event", event.isEnd() ? "restrictions_ended" : "restrictions_added")
            .put("restriction_count", event.restrictionCount())
            .putArray("restrictions");
    event.restrictions().forEach(summary -> elements.add(formatRestriction(summary, timeMillis)));
  }

  private static ObjectNode formatRestriction(RestrictionSummary summary, long timeMillis) {
    Restriction restriction = summary.restriction();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("restriction_id", restriction.restrictionId())
            .put("zone_id", restriction.zoneId().isEmpty() ? null : restriction.zoneId());
    restriction.batteryIds().forEach(json.putArray("battery_ids")::add);
    return json.put("battery_count", summary.batteryCount())
        .put("start_at", OutcomeFormatter.formatTime(summary.startMillis()))
        .put("end_at", OutcomeFormatter.formatTime(summary.endMillis()))
        .put("max_export_w", restriction.maxExportWatts().orElse(null))
        .put("max_import_w", restriction.maxImportWatts().orElse(null))
        .put("reserve_wh", restriction.reserveWattHours().orElse(null))
        .put(
            "guaranteed_from",
            summary.guaranteedMillis().map(OutcomeFormatter::formatTime).orElse(null))
        .put(
            "state",
            timeMillis >= summary.endMillis()
                ? "ended"
                : timeMillis < summary.startMillis()
                    ? "scheduled"
                    : timeMillis < summary.guaranteedMillis().orElse(Long.MAX_VALUE)
                        ? "starting"
                        : "in_force")
        .put("caller", summary.caller())
        .put("index", summary.index());
  }
}
