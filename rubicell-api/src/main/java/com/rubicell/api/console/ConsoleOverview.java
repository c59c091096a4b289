package com.rubicell.api.console;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.console.ConsoleMonitor.LatencyReport;
import com.rubicell.api.console.ConsoleMonitor.Sample;
import com.rubicell.api.route.FleetRoutes;
import com.rubicell.api.route.OutcomeFormatter;
import com.rubicell.api.route.RecentIdConflicts;
import com.rubicell.api.route.ScheduleFormatter;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchReply.Events;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.request.TelemetrySample.RegionSample;
import com.rubicell.model.dispatch.RefusalReason;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Writes the control room's data as JSON, whose size does not depend on the battery count. */
final class ConsoleOverview {
  static final int LATENCY_WINDOW_SAMPLES = 60;

  /** The chart has a gap between samples that are further apart, as after a loss of quorum. */
  private static final int MAX_INTERPOLATION_MILLIS = 3000;

  private ConsoleOverview() {}

  /** The history is that of {@code regionId} or, without one, of the fleet. */
  static ObjectNode formatOverview(
      List<Sample> samples,
      Collection<TelemetrySample> telemetry,
      Optional<String> regionId,
      Instant now) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("now_ms", now.toEpochMilli());
    if (samples.isEmpty()) {
      return json;
    }
    Sample latest = samples.getLast();
    ObjectNode status = json.putObject("status");
    status.put("time_ms", latest.timeMillis()).put("has_quorum", latest.hasQuorum());
    latest.fleet().ifPresent(fleet -> status.set("fleet", FleetRoutes.formatFleet(fleet)));
    status.putArray("outcomes");
    status.putArray("notices");
    latest.events().ifPresent(reply -> status.setAll(formatEvents(reply)));
    ArrayNode idConflicts = status.putArray("id_conflicts");
    for (RecentIdConflicts.Conflict conflict : latest.idConflicts()) {
      ObjectNode element = idConflicts.addObject();
      conflict.regionIds().forEach(element.putArray("regions")::add);
      conflict
          .requestDigest()
          .ifPresent(digest -> element.put("conflict_digest", digest.toString()));
      element
          .put("index", conflict.entryIndex())
          .put("time", Instant.ofEpochMilli(conflict.timeMillis()).toString())
          .put("instruction_id", conflict.instructionId())
          .put("outcome", "refused")
          .put("reason", RefusalReason.ID_CONFLICT.getLabel())
          .put("detail", conflict.caller() + " used this id again with other content");
    }
    status.set("schedule", ConsoleSchedule.formatBookings(latest.schedules(), regionId));
    ArrayNode nodes = status.putArray("nodes");
    latest
        .nodes()
        .forEach(
            (nodeId, optionalReport) -> {
              ObjectNode node =
                  nodes
                      .addObject()
                      .put("node", nodeId.toString())
                      .put("host", latest.topology().getHost(nodeId));
              optionalReport.ifPresent(
                  report ->
                      node.put("ready", report.ready())
                          .put("role", report.replicaRole())
                          .put("term", report.term())
                          .put("slow_round_trip_ms", report.slowRoundTripMillis()));
              ArrayNode unreachableReplicas = node.putArray("unreachable_replicas");
              optionalReport.ifPresent(
                  report -> report.unreachableReplicas().forEach(unreachableReplicas::add));
            });
    status.set("history", formatHistory(telemetry, regionId, latest.hasQuorum()));
    ArrayNode latency = status.putArray("latency");
    countAcknowledgements(samples)
        .forEach(
            (boundMillis, count) ->
                latency
                    .addObject()
                    .put("bound_ms", boundMillis == Long.MAX_VALUE ? null : boundMillis)
                    .put("cumulative_count", count));
    return json;
  }

  /** Returns the columns Unix seconds, instructed watts and metered watts. Null marks a gap. */
  private static ArrayNode formatHistory(
      Collection<TelemetrySample> samples, Optional<String> regionId, boolean hasQuorum) {
    ArrayNode columns = JsonNodeFactory.instance.arrayNode();
    ArrayNode seconds = columns.addArray();
    ArrayNode instructedWatts = columns.addArray();
    ArrayNode meteredWatts = columns.addArray();
    LongConsumer gapAdder =
        timeMillis -> {
          seconds.add(timeMillis / 1000.0);
          instructedWatts.addNull();
          meteredWatts.addNull();
        };
    long previousMillis = 0;
    for (TelemetrySample sample : samples) {
      if (previousMillis > 0 && sample.timeMillis() - previousMillis > MAX_INTERPOLATION_MILLIS) {
        gapAdder.accept((previousMillis + sample.timeMillis()) / 2);
      }
      previousMillis = sample.timeMillis();
      int regionIndex = regionId.map(sample.regionIds()::indexOf).orElse(0);
      List<RegionSample> regions =
          regionId.isEmpty()
              ? sample.regions()
              : regionIndex < 0 ? List.of() : List.of(sample.regions().get(regionIndex));
      seconds.add(sample.timeMillis() / 1000.0);
      instructedWatts.add(
          regions.isEmpty()
              ? null
              : Long.valueOf(regions.stream().mapToLong(RegionSample::instructedWatts).sum()));
      meteredWatts.add(
          regions.stream().anyMatch(region -> region.reportingCount() > 0)
              ? Long.valueOf(regions.stream().mapToLong(RegionSample::meteredWatts).sum())
              : null);
    }
    if (!hasQuorum && previousMillis > 0) {
      gapAdder.accept(previousMillis + 1000);
    }
    return columns;
  }

  /**
   * Lists each event but a statement, a restriction or a declaration in {@code outcomes} or {@code
   * notices}, newest first.
   */
  static ObjectNode formatEvents(Events reply) {
    ObjectNode page = JsonNodeFactory.instance.objectNode();
    ArrayNode outcomes = page.putArray("outcomes");
    ArrayNode notices = page.putArray("notices");
    page.put("expired_index", reply.expiredIndex());
    page.putArray("event_range")
        .add(reply.events().isEmpty() ? 0 : reply.events().getFirst().index())
        .add(reply.events().isEmpty() ? 0 : reply.events().getLast().index());
    Set<Long> unsentIndexes = new HashSet<>();
    for (EventStatus status : reply.events().reversed()) {
      ObjectNode json = OutcomeFormatter.formatEvent(status, reply);
      switch (status.event()) {
        case DispatchEvent.Decision _ -> {
          outcomes.add(unsentIndexes.contains(status.index()) ? json.put("unsent", true) : json);
          notices.addAll(ScheduleFormatter.formatBookingEvents(status, reply.ids()));
        }
        case DispatchEvent.InstructionsUnsent unsent -> {
          unsent.instructions().forEach(instruction -> unsentIndexes.add(instruction.index()));
          notices.add(json);
        }
        case DispatchEvent.SealIncomplete _,
            DispatchEvent.InstructionsUnconfirmed _,
            DispatchEvent.InstructionsPartlyUnsent _ ->
            notices.add(json);
        case DispatchEvent.RestrictionsChanged _, DispatchEvent.BookingsAtRisk _ ->
            notices.addAll(ScheduleFormatter.formatBookingEvents(status, reply.ids()));
        case DispatchEvent.StatementPublished _, DispatchEvent.DeclarationsChanged _ -> {}
      }
    }
    return page;
  }

  /** Counts all api nodes' acknowledgements in the window, by upper bound in milliseconds. */
  private static Map<Long, Long> countAcknowledgements(List<Sample> samples) {
    Map<Long, Long> counts = new TreeMap<>();
    for (int i = Math.max(1, samples.size() - LATENCY_WINDOW_SAMPLES); i < samples.size(); i++) {
      Sample previous = samples.get(i - 1);
      samples
          .get(i)
          .latencies()
          .forEach(
              (node, report) ->
                  addIncrease(counts, previous.latencies().getOrDefault(node, report), report));
    }
    return counts;
  }

  private static void addIncrease(
      Map<Long, Long> counts, LatencyReport previous, LatencyReport current) {
    int boundCount = current.boundsMillis().length;
    boolean hasRestarted =
        previous.boundsMillis().length != boundCount
            || current.cumulativeCounts()[boundCount] < previous.cumulativeCounts()[boundCount];
    for (int i = 0; i <= boundCount; i++) {
      counts.merge(
          i < boundCount ? current.boundsMillis()[i] : Long.MAX_VALUE,
          current.cumulativeCounts()[i] - (hasRestarted ? 0 : previous.cumulativeCounts()[i]),
          Long::sum);
    }
  }
}
