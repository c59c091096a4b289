package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one target's requested reports and its refusals, each once. */
final class Reporter {
  private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);
  private static final String REFUSAL_TYPE = "RUBICELL_REFUSAL";
  private static final Duration MAX_REPORT_DELAY = Duration.ofDays(2);

  private final VtnClient server;
  private final RegionMeasurements measurements;
  private final String clientName;
  private final AdapterConfiguration.Target target;
  private final Map<String, Set<String>> sentNamesByEventId = new HashMap<>();

  Reporter(
      VtnClient server,
      RegionMeasurements measurements,
      String clientName,
      AdapterConfiguration.Target target) {
    this.server = server;
    this.measurements = measurements;
    this.clientName = clientName;
    this.target = target;
  }

  /** Forgets the reports of deleted events. */
  void retainEvents(Set<String> eventIds) {
    sentNamesByEventId.keySet().retainAll(eventIds);
  }

  void sendRefusal(Refusal refusal) throws IOException, InterruptedException {
    String name =
        "refusal-"
            + Ids.computeHash(
                target.name(),
                refusal
                    .range()
                    .map(range -> range.start() + "/" + range.end())
                    .orElse(refusal.detail()),
                refusal.reason());
    if (isSent(refusal.eventId(), name)) {
      return;
    }
    LOG.warn(
        "event {} is refused for target {}: {}: {}",
        refusal.eventId(),
        target.name(),
        refusal.reason(),
        refusal.detail());
    ObjectNode report = createReport(refusal.eventId(), name, target.name());
    addDescriptor(report, REFUSAL_TYPE);
    addPayload(addInterval(report, 0, refusal.range()), REFUSAL_TYPE)
        .add(refusal.reason())
        .add(refusal.detail());
    postReport(refusal.eventId(), report);
  }

  /** Sends the reports of {@code event} that are due and whose values are known. */
  void sendDueReports(Event event, Instant now) throws IOException, InterruptedException {
    for (JsonNode descriptor : event.reportDescriptors()) {
      JsonNode targets = descriptor.path("targets");
      if (!targets.isEmpty()
          && targets.valueStream().noneMatch(name -> name.asText().equals(target.name()))) {
        continue;
      }
      List<ReportRequest> requests;
      try {
        if (target.isZone()) {
          throw new IllegalArgumentException("reports need a target that is a region");
        }
        requests = ReportRequest.parse(event, descriptor);
      } catch (IllegalArgumentException e) {
        sendRefusal(
            new Refusal(
                event.id(),
                Optional.empty(),
                "unsupported_report",
                String.valueOf(e.getMessage())));
        continue;
      }
      for (ReportRequest request : requests) {
        if (!request.dueAt().isAfter(now)
            && request.intervals().getLast().range().end().plus(MAX_REPORT_DELAY).isAfter(now)) {
          sendReport(event.id(), request);
        }
      }
    }
  }

  private void sendReport(String eventId, ReportRequest request)
      throws IOException, InterruptedException {
    String type = request.payloadType();
    String name =
        type.toLowerCase(Locale.ROOT)
            + "-"
            + Ids.computeHash(
                target.name(),
                request.isAggregate(),
                request.intervals().getFirst().range().start(),
                request.intervals().getLast().range().end());
    if (isSent(eventId, name)) {
      return;
    }
    ObjectNode report =
        createReport(eventId, name, request.isAggregate() ? "AGGREGATED_REPORT" : target.name());
    addDescriptor(report, type).put("units", ReportRequest.getUnits(type));
    addDescriptor(report, "DATA_QUALITY");
    for (Event.Interval interval : request.intervals()) {
      var measurement = measurements.fetchMeasurement(target.id(), type, interval.range());
      if (measurement.isEmpty()) {
        return;
      }
      ObjectNode element = addInterval(report, interval.id(), Optional.of(interval.range()));
      measurement.get().value().ifPresent(value -> addPayload(element, type).add(value));
      addPayload(element, "DATA_QUALITY").add(measurement.get().quality());
    }
    postReport(eventId, report);
  }

  private boolean isSent(String eventId, String name) throws IOException, InterruptedException {
    if (!sentNamesByEventId.getOrDefault(eventId, Set.of()).contains(name)) {
      refreshSentNames(eventId);
    }
    return sentNamesByEventId.getOrDefault(eventId, Set.of()).contains(name);
  }

  private void postReport(String eventId, ObjectNode report)
      throws IOException, InterruptedException {
    if (!isSent(eventId, report.path("reportName").asText())) {
      server.send("POST", "/reports", report);
      LOG.info("event {}: sent report {}", eventId, report.path("reportName").asText());
      refreshSentNames(eventId);
    }
  }

  /** The server has no idempotency key, so all instances delete every copy but the first. */
  private void refreshSentNames(String eventId) throws IOException, InterruptedException {
    List<JsonNode> reports =
        server.listObjects("/reports", Map.of("eventID", eventId, "clientName", clientName));
    reports.sort(
        Comparator.comparing((JsonNode report) -> report.path("createdDateTime").asText())
            .thenComparing(report -> report.path("id").asText()));
    Set<String> names = new HashSet<>();
    for (JsonNode report : reports) {
      String name = report.path("reportName").asText();
      if (name.matches("[a-z_]+-[0-9a-f]{24}") && !names.add(name)) {
        server.send("DELETE", VtnClient.getObjectPath("/reports", report), null);
      }
    }
    sentNamesByEventId.put(eventId, names);
  }

  private ObjectNode createReport(String eventId, String name, String resourceName) {
    ObjectNode report =
        VtnClient.MAPPER
            .createObjectNode()
            .put("eventID", eventId)
            .put("clientName", clientName)
            .put("reportName", name);
    report.putArray("resources").addObject().put("resourceName", resourceName);
    return report;
  }

  private static ObjectNode addDescriptor(ObjectNode report, String type) {
    return report
        .withArrayProperty("payloadDescriptors")
        .addObject()
        .put("objectType", "REPORT_PAYLOAD_DESCRIPTOR")
        .put("payloadType", type);
  }

  private static ObjectNode addInterval(ObjectNode report, int id, Optional<TimeRange> range) {
    ObjectNode interval = report.withArray("/resources/0/intervals").addObject().put("id", id);
    range.ifPresent(
        value ->
            interval
                .putObject("intervalPeriod")
                .put("start", value.start().toString())
                .put("duration", value.getDuration().toString()));
    return interval;
  }

  private static ArrayNode addPayload(ObjectNode interval, String type) {
    return interval.withArrayProperty("payloads").addObject().put("type", type).putArray("values");
  }
}
