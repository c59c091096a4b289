package com.rubicell.api.console;

import com.rubicell.api.TelemetryHistory;
import com.rubicell.api.route.RecentIdConflicts;
import com.rubicell.api.route.RecentIdConflicts.Conflict;
import com.rubicell.configuration.Topology;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply.Events;
import com.rubicell.dispatch.request.DispatchReply.FleetStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionSchedule;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.request.TelemetrySample.RegionSample;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.StatusMessages.StatusProbe;
import com.rubicell.transport.StatusMessages.StatusReport;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Samples the cluster while a browser watches. All browsers share the samples, so the load on the
 * dispatch leader does not depend on their number. Only {@link #pollSamples} and {@link
 * #estimateJournalTimeMillis} may be called from outside the node thread.
 */
public final class ConsoleMonitor {
  private static final int LINGER_SECONDS = 600;

  /** The duration for which the reported capacity can be sustained. */
  static final int CAPACITY_DURATION_SECONDS = 1800;

  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int EVENT_COUNT = 100;
  private static final int REPORT_TIMEOUT_TICKS = 3;

  /**
   * A fleet query visits every battery on the leader, so a larger fleet's counts are sampled less
   * often.
   */
  private static final int BATTERIES_PER_TICK = 250_000;

  /** With two days of half-hour bookings, these take under 2% of the leader's time for queries. */
  private static final int SCHEDULES_PER_TICK = 8;

  /** Asks an api node for its {@link LatencyReport} and {@link ConflictReport}. */
  @MessageId(50)
  public record LatencyProbe() implements Message {}

  /**
   * An api node's acknowledgements since it started.
   *
   * @param cumulativeCounts the number within each of {@code boundsMillis}, then the total
   */
  @MessageId(51)
  public record LatencyReport(long[] boundsMillis, long[] cumulativeCounts) implements Message {}

  @Since(6)
  @MessageId(580)
  public record ConflictReport(List<Conflict> conflicts) implements Message {}

  /**
   * What this node knew at {@code timeMillis}. {@code fleet} and {@code events} are absent without
   * a quorum, and a node's report is absent if it did not answer.
   */
  record Sample(
      long timeMillis,
      boolean hasQuorum,
      Optional<FleetStatus> fleet,
      Optional<Events> events,
      Map<String, RegionSchedule> schedules,
      Topology topology,
      Map<NodeId, Optional<StatusReport>> nodes,
      Map<NodeId, LatencyReport> latencies,
      List<Conflict> idConflicts) {

    /** Drops the parts that are shown only for the latest sample. */
    Sample removeDetails() {
      return new Sample(
          timeMillis,
          hasQuorum,
          Optional.empty(),
          Optional.empty(),
          Map.of(),
          topology,
          Map.of(),
          latencies,
          List.of());
    }
  }

  private record ReceivedReport(long tick, StatusReport report) {}

  private final NodeContext node;
  private final Environment environment;
  private final DispatchClient client;
  private final TelemetryHistory telemetry;
  private final Runnable sampleListener;
  private final Timer acknowledgementTimer;
  private final RecentIdConflicts idConflicts;
  private final Map<NodeId, ConflictReport> conflictReports = new TreeMap<>();
  private final ArrayDeque<Sample> history = new ArrayDeque<>();
  private final Map<NodeId, ReceivedReport> reports = new TreeMap<>();
  private final Map<NodeId, LatencyReport> latencies = new TreeMap<>();
  private final Map<String, RegionSchedule> schedules = new TreeMap<>();
  private int nextScheduleIndex;
  private Optional<FleetStatus> fleet = Optional.empty();
  private Optional<Events> events = Optional.empty();
  private long activeTickCount;
  private long publicationNanos;
  private volatile long samplingDeadlineNanos = System.nanoTime();
  private volatile long journalOffsetMillis;
  private volatile List<Sample> publishedSamples = List.of();

  ConsoleMonitor(
      NodeContext node,
      DispatchClient client,
      TelemetryHistory telemetry,
      Runnable sampleListener,
      Timer acknowledgementTimer,
      RecentIdConflicts idConflicts) {
    this.idConflicts = idConflicts;
    this.telemetry = telemetry;
    this.sampleListener = sampleListener;
    telemetry.addListener(this::handleTelemetry);
    this.node = node;
    this.environment = node.getEnvironment();
    this.client = client;
    this.acknowledgementTimer = acknowledgementTimer;
    environment.registerHandler(StatusReport.class, Set.of(NodeRole.values()), this::addReport);
    environment.registerHandler(LatencyReport.class, Set.of(NodeRole.API), latencies::put);
    environment.registerHandler(
        LatencyProbe.class,
        Set.of(NodeRole.API),
        (source, _) -> {
          environment.send(source, createLatencyReport());
          environment.send(source, new ConflictReport(idConflicts.listConflicts()));
        });
    environment.registerHandler(ConflictReport.class, Set.of(NodeRole.API), conflictReports::put);
    environment.scheduleRepeating(TICK_NANOS, this::handleTick);
  }

  /** Returns the samples, oldest first, and keeps sampling for {@link #LINGER_SECONDS} more. */
  List<Sample> pollSamples() {
    samplingDeadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(LINGER_SECONDS);
    return publishedSamples;
  }

  /**
   * Returns the time by which a cease is judged, which holds even if this node's clock is wrong.
   */
  long estimateJournalTimeMillis() {
    return environment.getWallClockMillis() + journalOffsetMillis;
  }

  private void handleTick() {
    if (System.nanoTime() - samplingDeadlineNanos >= 0) {
      discardSamples();
      return;
    }
    sendProbes();
    if (activeTickCount++ > 0
        && environment.getMonotonicNanos() - publicationNanos > TICK_NANOS + TICK_NANOS / 8) {
      publishSample();
    }
  }

  /**
   * Each sample of the leader is shown at once. The first probes may have to open links, though.
   */
  private void handleTelemetry() {
    if (activeTickCount > 1) {
      publishSample();
    }
  }

  private FleetStatus applyTelemetry(FleetStatus status) {
    List<RegionSample> samples =
        telemetry
            .findLatest()
            .filter(sample -> sample.timeMillis() >= status.timeMillis())
            .map(TelemetrySample::regions)
            .orElse(List.of());
    List<RegionStatus> regions = new ArrayList<>(status.regions());
    for (int i = 0; i < Math.min(regions.size(), samples.size()); i++) {
      regions.set(i, regions.get(i).withSample(samples.get(i)));
    }
    return new FleetStatus(
        status.index(),
        status.timeMillis(),
        status.shardCount(),
        status.lastSealNumber(),
        status.firstUnconfirmedPeriod(),
        regions);
  }

  private void discardSamples() {
    activeTickCount = 0;
    history.clear();
    reports.clear();
    latencies.clear();
    schedules.clear();
    fleet = Optional.empty();
    events = Optional.empty();
    publishedSamples = List.of();
  }

  private void sendProbes() {
    int batteryCount =
        fleet.stream()
            .flatMap(status -> status.regions().stream())
            .mapToInt(RegionStatus::countBatteries)
            .sum();
    if (activeTickCount % Math.max(1, Math.ceilDiv(batteryCount, BATTERIES_PER_TICK)) == 0) {
      client.sendQuery(
          new DispatchRequest.GetFleet(CAPACITY_DURATION_SECONDS),
          FleetStatus.class,
          reply -> fleet = reply);
    }
    client.sendQuery(
        new DispatchRequest.ListEvents(Optional.empty(), EVENT_COUNT),
        Events.class,
        reply -> {
          events = reply;
          reply.ifPresent(
              page -> journalOffsetMillis = page.timeMillis() - environment.getWallClockMillis());
        });
    fleet.ifPresent(status -> requestSchedules(status.regions()));
    for (NodeId peer : node.getConfiguration().getTopology().getNodes()) {
      if (peer.equals(node.getNodeId())) {
        addReport(peer, StatusReport.fromStatus(node.getStatus()));
        latencies.put(peer, createLatencyReport());
        conflictReports.put(peer, new ConflictReport(idConflicts.listConflicts()));
        continue;
      }
      environment.send(peer, new StatusProbe());
      if (peer.role() == NodeRole.API) {
        environment.send(peer, new LatencyProbe());
      }
    }
  }

  private void requestSchedules(List<RegionStatus> regions) {
    for (int i = 0; i < Math.min(SCHEDULES_PER_TICK, regions.size()); i++) {
      nextScheduleIndex = (nextScheduleIndex + 1) % regions.size();
      String regionId = regions.get(nextScheduleIndex).regionId();
      client.sendQuery(
          new DispatchRequest.GetSchedule(regionId),
          RegionSchedule.class,
          reply -> reply.ifPresent(schedule -> schedules.put(regionId, schedule)));
    }
  }

  private void addReport(NodeId source, StatusReport report) {
    reports.put(source, new ReceivedReport(activeTickCount, report));
  }

  private void publishSample() {
    reports
        .values()
        .removeIf(received -> activeTickCount - received.tick() >= REPORT_TIMEOUT_TICKS);
    Map<NodeId, Optional<StatusReport>> nodes = new TreeMap<>();
    for (NodeId peer : node.getConfiguration().getTopology().getNodes()) {
      nodes.put(peer, Optional.ofNullable(reports.get(peer)).map(ReceivedReport::report));
    }
    long timeMillis = environment.getWallClockMillis();

    if (!history.isEmpty()) {
      history.add(history.removeLast().removeDetails());
    }
    if (history.size() > ConsoleOverview.LATENCY_WINDOW_SAMPLES) {
      history.removeFirst();
    }
    boolean hasQuorum = client.hasQuorum();
    history.add(
        new Sample(
            timeMillis,
            hasQuorum,
            fleet.filter(_ -> hasQuorum).map(this::applyTelemetry),
            events.filter(_ -> hasQuorum),
            hasQuorum ? new TreeMap<>(schedules) : Map.of(),
            node.getConfiguration().getTopology(),
            nodes,
            Map.copyOf(latencies),
            conflictReports.values().stream()
                .flatMap(report -> report.conflicts().stream())
                .toList()));
    publishedSamples = List.copyOf(history);
    publicationNanos = environment.getMonotonicNanos();
    sampleListener.run();
  }

  private LatencyReport createLatencyReport() {
    HistogramSnapshot snapshot = acknowledgementTimer.takeSnapshot();
    return new LatencyReport(
        Arrays.stream(snapshot.histogramCounts())
            .mapToLong(bucket -> Math.round(bucket.bucket(TimeUnit.MILLISECONDS)))
            .toArray(),
        LongStream.concat(
                Arrays.stream(snapshot.histogramCounts())
                    .mapToLong(bucket -> (long) bucket.count()),
                LongStream.of(snapshot.count()))
            .toArray());
  }
}
