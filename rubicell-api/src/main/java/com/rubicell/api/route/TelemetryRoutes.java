package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.EventStream;
import com.rubicell.api.TelemetryHistory;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.request.TelemetrySample.RegionSample;
import com.rubicell.model.dispatch.Fields;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The stream of the regions' power and stored energy. */
public final class TelemetryRoutes {
  private final TelemetryHistory history;
  private final EventStream.Group streams = new EventStream.Group();

  /** The last event of all regions, which most streams share. Used on the HTTP thread. */
  private EventStream.Event sharedEvent = new EventStream.Event(-1, "");

  public TelemetryRoutes(TelemetryHistory history) {
    this.history = history;
    history.addListener(streams::wakeStreams);
  }

  public void register(ApiRouter router) {
    router.addGet("/v1/telemetry?regions&after", ApiRouter.READERS, this::handleStream);
  }

  private void handleStream(ApiRequest request) {
    TelemetrySample latest =
        history
            .findLatest()
            .orElseThrow(
                () ->
                    new ApiException(503, "no_quorum", "no dispatch leader has sent a sample yet"));
    Set<String> regionIds = new TreeSet<>(parseRegionIds(request));
    for (String id : regionIds) {
      if (!latest.regionIds().contains(id)) {
        throw new ApiException(404, "not_found", "there is no region '" + id + "'");
      }
    }
    long[] lastSecond = {parsePosition(request, latest.getSecond())};
    if (!history.isCurrent() && lastSecond[0] >= latest.getSecond()) {
      throw new ApiException(503, "no_quorum", "no dispatch leader has sent a recent sample");
    }
    streams.openStream(
        request,
        () ->
            history
                .findFirstAfter(lastSecond[0])
                .map(
                    sample -> {
                      lastSecond[0] = sample.getSecond();
                      return createEvent(sample, regionIds);
                    }));
  }

  /** Returns the distinct ids of the parameter {@code regions}, or none without it. */
  static List<String> parseRegionIds(ApiRequest request) {
    List<String> ids =
        request
            .findParameter("regions")
            .map(text -> List.of(text.split(",", -1)))
            .orElse(List.of());
    ids.forEach(id -> Fields.requireIdentifier("regions", id));
    return ids.stream().distinct().toList();
  }

  /** A client that reconnects repeats its URL, so the header prevails. */
  private static long parsePosition(ApiRequest request, long latestSecond) {
    long maxSecond = latestSecond + TelemetryHistory.SECONDS;
    long afterSecond = request.getLongParameter("after", latestSecond, 0, maxSecond);
    Optional<String> header =
        Optional.ofNullable(request.getRouting().request().getHeader("last-event-id"))
            .filter(id -> !id.isEmpty());
    if (header
        .filter(id -> !id.matches("[0-9]{1,18}") || Long.parseLong(id) > maxSecond)
        .isPresent()) {
      throw ApiException.createInvalid(
          "Last-Event-ID must be a sample's id, but was '"
              + Fields.abbreviateText(header.get())
              + "'");
    }
    return header.map(Long::parseLong).orElse(afterSecond);
  }

  private EventStream.Event createEvent(TelemetrySample sample, Set<String> regionIds) {
    if (!regionIds.isEmpty()) {
      return new EventStream.Event(sample.getSecond(), formatSample(sample, regionIds));
    }
    if (sharedEvent.id() != sample.getSecond()) {
      sharedEvent = new EventStream.Event(sample.getSecond(), formatSample(sample, regionIds));
    }
    return sharedEvent;
  }

  private static String formatSample(TelemetrySample sample, Set<String> regionIds) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", sample.getSecond())
            .put("time", OutcomeFormatter.formatTime(sample.timeMillis()));
    ArrayNode regions = json.putArray("regions");
    for (int i = 0; i < sample.regions().size(); i++) {
      if (regionIds.isEmpty() || regionIds.contains(sample.regionIds().get(i))) {
        RegionSample region = sample.regions().get(i);
        ObjectNode element =
            regions
                .addObject()
                .put("region_id", sample.regionIds().get(i))
                .put("instruction_index", region.instructionIndex())
                .put("instructed_w", region.instructedWatts())
                .put("battery_count", region.batteryCount())
                .put("reporting_count", region.reportingCount());
        if (region.reportingCount() > 0) {
          element
              .put("metered_w", region.meteredWatts())
              .put("stored_wh", region.storedWattHours())
              .put("age_ms", region.ageMillis());
        }
      }
    }
    return json.toString();
  }
}
