package com.rubicell.openadr;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one target's requested reports and its refusals, each once, and revises the reports. */
final class Reporter {
  private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);
  private static final String REFUSAL_TYPE = "RUBICELL_REFUSAL";
  private static final String QUALITY_TYPE = "DATA_QUALITY";
  private static final Duration MAX_REPORT_DELAY = Duration.ofDays(2);

  private final VtnClient server;
  private final RegionMeasurements measurements;
  private final String clientName;
  private final AdapterConfiguration.Target target;
  private final Map<String, Map<String, SentReport>> sentReportsByEventId = new HashMap<>();
  private @Nullable IOException rejection;

  /** {@code checkTime} is when this instance last compared it with the cluster. */
  private static final class SentReport {
    private Model.Report report;
    private Instant checkTime = Instant.EPOCH;

    SentReport(Model.Report report) {
      this.report = report;
    }
  }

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
    sentReportsByEventId.keySet().retainAll(eventIds);
  }

  /** Throws if the server has rejected a report since the last call. */
  void requireNoRejection() throws IOException {
    IOException last = rejection;
    rejection = null;
    if (last != null) {
      throw last;
    }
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
    if (findSentReport(refusal.eventId(), name).isPresent()) {
      return;
    }
    LOG.warn(
        "event {} is refused for target {}: {}: {}",
        refusal.eventId(),
        target.name(),
        refusal.reason(),
        refusal.detail());
    var payload = new Model.Payload(REFUSAL_TYPE, List.of(refusal.reason(), refusal.detail()));
    postReport(
        createReport(
            refusal.eventId(),
            name,
            List.of(createDescriptor(REFUSAL_TYPE, "", "")),
            new Model.Resource(
                target.name(),
                List.of(
                    new Model.Interval(
                        0,
                        refusal.range().map(Reporter::createPeriod).orElse(null),
                        List.of(payload))))));
  }

  /** Sends the reports of {@code event} that are due and whose values are known. */
  void sendDueReports(Event event, Instant now) throws IOException, InterruptedException {
    for (Model.ReportDescriptor descriptor : event.reportDescriptors()) {
      if (!descriptor.targets().isEmpty() && !descriptor.targets().contains(target.name())) {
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
          sendReport(event.id(), request, now);
        }
      }
    }
  }

  /** A statement can be revised, so a historical report is checked again, ever less often. */
  private void sendReport(String eventId, ReportRequest request, Instant now)
      throws IOException, InterruptedException {
    String type = request.payloadType();
    Instant end = request.intervals().getLast().range().end();
    String name =
        type.toLowerCase(Locale.ROOT)
            + "-"
            + Ids.computeHash(
                target.name(),
                request.isAggregate(),
                request.isHistorical(),
                request.units(),
                request.intervals().getFirst().range().start(),
                end);
    SentReport sent = findSentReport(eventId, name).orElse(null);
    if (sent != null
        && (!request.isHistorical()
            || sent.checkTime.plus(Duration.between(end, now).dividedBy(4)).isAfter(now))) {
      return;
    }
    var values = measurements.fetchMeasurements(target.id(), request);
    if (values.isEmpty()) {
      return;
    }
    Model.Report report =
        createReport(
            eventId,
            name,
            List.of(
                createDescriptor(type, request.units(), request.getReadingType()),
                createDescriptor(QUALITY_TYPE, "", "")),
            new Model.Resource(
                request.isAggregate() ? "AGGREGATED_REPORT" : target.name(),
                createIntervals(request, values.get())));
    if (sent == null) {
      postReport(report);
      return;
    }
    if (!listValues(sent.report).equals(listValues(report))) {
      if (!writeReport("PUT", VtnClient.getObjectPath("/reports", sent.report.id()), report)) {
        return;
      }
    }
    sent.checkTime = now;
  }

  private static List<Model.Interval> createIntervals(
      ReportRequest request, List<RegionMeasurements.Measurement> values) {
    List<Model.Interval> intervals = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      List<Model.Payload> payloads = new ArrayList<>();
      values
          .get(i)
          .value()
          .ifPresent(
              value -> payloads.add(new Model.Payload(request.payloadType(), List.of(value))));
      payloads.add(new Model.Payload(QUALITY_TYPE, List.of(values.get(i).quality())));
      Event.Interval interval = request.intervals().get(i);
      intervals.add(new Model.Interval(interval.id(), createPeriod(interval.range()), payloads));
    }
    return intervals;
  }

  /** A server may store a number as a double. */
  private static List<Object> listValues(Model.Report report) {
    return report.resources().stream()
        .flatMap(resource -> resource.intervals().stream())
        .flatMap(interval -> interval.payloads().stream())
        .flatMap(payload -> payload.values().stream())
        .map(value -> value instanceof Number number ? (Object) number.doubleValue() : value)
        .toList();
  }

  private Optional<SentReport> findSentReport(String eventId, String name)
      throws IOException, InterruptedException {
    if (!sentReportsByEventId.getOrDefault(eventId, Map.of()).containsKey(name)) {
      refreshSentReports(eventId);
    }
    return Optional.ofNullable(sentReportsByEventId.getOrDefault(eventId, Map.of()).get(name));
  }

  private void postReport(Model.Report report) throws IOException, InterruptedException {
    if (findSentReport(report.eventID(), getName(report)).isEmpty()) {
      writeReport("POST", "/reports", report);
    }
  }

  /**
   * Returns whether the server took the report. A rejection of one report does not stop the others,
   * and one that was deleted on the server is sent again at the next poll.
   */
  private boolean writeReport(String method, String path, Model.Report report)
      throws IOException, InterruptedException {
    boolean isWritten = false;
    try {
      server.send(method, path, report);
      LOG.info(
          "event {}: {} report {}",
          report.eventID(),
          method.equals("PUT") ? "revised" : "sent",
          report.reportName());
      isWritten = true;
    } catch (VtnClient.RejectionException e) {
      rejection = e;
    }
    refreshSentReports(report.eventID());
    return isWritten;
  }

  /** The server has no idempotency key, so all instances delete every copy but the first. */
  private void refreshSentReports(String eventId) throws IOException, InterruptedException {
    List<Model.Report> reports =
        server
            .listObjects("/reports", Map.of("eventID", eventId, "clientName", clientName))
            .stream()
            .map(json -> Model.bind(json, Model.Report.class))
            .filter(report -> report.reportName().matches("[a-z_]+-[0-9a-f]{24}(-[0-9a-f]{24})?"))
            .sorted(
                Comparator.comparing(Model.Report::createdDateTime).thenComparing(Model.Report::id))
            .toList();
    Map<String, SentReport> oldReports = sentReportsByEventId.getOrDefault(eventId, Map.of());
    Map<String, SentReport> reportsByName = new HashMap<>();
    for (Model.Report report : reports) {
      SentReport sent = oldReports.getOrDefault(getName(report), new SentReport(report));
      if (reportsByName.putIfAbsent(getName(report), sent) == null) {
        sent.report = report;
      } else {
        server.send("DELETE", VtnClient.getObjectPath("/reports", report.id()), null);
      }
    }
    sentReportsByEventId.put(eventId, reportsByName);
  }

  /** Returns the part of the name that identifies a report within its event. */
  private static String getName(Model.Report report) {
    return report.reportName().replaceFirst("(-[0-9a-f]{24})-.*", "$1");
  }

  private Model.Report createReport(
      String eventId,
      String name,
      List<Model.PayloadDescriptor> descriptors,
      Model.Resource resource) {
    // Some servers require a name that is unique among all events.
    String uniqueName = name + "-" + Ids.computeHash(eventId);
    return new Model.Report(
        "", "", eventId, clientName, uniqueName, descriptors, List.of(resource));
  }

  private static Model.PayloadDescriptor createDescriptor(
      String type, String units, String readingType) {
    return new Model.PayloadDescriptor(
        Model.PayloadDescriptor.REPORT_TYPE, type, units, readingType);
  }

  private static Model.IntervalPeriod createPeriod(TimeRange range) {
    return new Model.IntervalPeriod(range.start().toString(), range.getDuration().toString(), "");
  }
}
