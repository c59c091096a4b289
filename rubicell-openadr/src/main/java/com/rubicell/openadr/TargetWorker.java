package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one target's events, at each notification and each poll interval. */
final class TargetWorker {
  private static final Logger LOG = LoggerFactory.getLogger(TargetWorker.class);
  private static final long PERMIT_RETRY_MILLIS = 50;

  private final AdapterConfiguration configuration;
  private final AdapterConfiguration.Target target;
  private final VtnClient server;
  private final Reconciler reconciler;
  private final Timer acknowledgementTimer;
  private final Reporter reporter;

  /** The arrival of the oldest notification that no poll has followed. */
  private final BlockingQueue<Long> notificationNanos = new ArrayBlockingQueue<>(1);

  /** The notification that started the present poll, until that has changed the cluster. */
  private @Nullable Long triggerNanos;

  private volatile Set<String> eventIds = Set.of();
  private volatile long lastSuccessNanos = System.nanoTime();
  private volatile int refusalCount;
  private List<Event> events = List.of();
  private List<Refusal> invalidEvents = List.of();

  TargetWorker(
      AdapterConfiguration configuration,
      AdapterConfiguration.Target target,
      VtnClient server,
      Reconciler reconciler,
      Timer acknowledgementTimer,
      Reporter reporter) {
    this.configuration = configuration;
    this.target = target;
    this.server = server;
    this.reconciler = reconciler;
    this.acknowledgementTimer = acknowledgementTimer;
    this.reporter = reporter;
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("rubicell.openadr.refusals", () -> refusalCount)
        .description("Events or intervals that are not followed.")
        .tag("target", target.name())
        .register(registry);
    Gauge.builder(
            "rubicell.openadr.sync.age.seconds", () -> (System.nanoTime() - lastSuccessNanos) / 1e9)
        .description("Time since events and reports were last handled without an error.")
        .tag("target", target.name())
        .register(registry);
  }

  /** Starts a poll if {@code event} has or had this target. Its content is not trusted. */
  void handleNotification(Model.EventHeader event) {
    if (eventIds.contains(event.id()) || event.targets().contains(target.name())) {
      notificationNanos.offer(System.nanoTime());
    }
  }

  /** Runs until the thread is interrupted, and holds one permit during each poll. */
  void followEvents(Semaphore periodicPermits, Semaphore notifiedPermits) {
    long intervalMillis = configuration.pollInterval().toMillis();
    // A random first delay spreads the targets' polls over the interval.
    long delayMillis = ThreadLocalRandom.current().nextLong(intervalMillis);
    try {
      for (; ; delayMillis = intervalMillis) {
        Semaphore pollPermits = acquirePermit(periodicPermits, notifiedPermits);
        try {
          synchronizeTarget();
        } catch (IOException | RuntimeException e) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          LOG.warn(
              "target {}: {}",
              target.name(),
              e instanceof IOException ? e.getMessage() : e.toString());
          // The first retries are fast, and then the delay grows with the outage.
          long outageMillis = (System.nanoTime() - lastSuccessNanos) / 1_000_000 - intervalMillis;
          delayMillis = Math.clamp(outageMillis, 500, intervalMillis);
        } finally {
          pollPermits.release();
        }
        triggerNanos = notificationNanos.poll(delayMillis, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A periodic poll that still waits for its permit becomes a notified one on a notification. */
  private Semaphore acquirePermit(Semaphore periodicPermits, Semaphore notifiedPermits)
      throws InterruptedException {
    while (triggerNanos == null) {
      if (periodicPermits.tryAcquire()) {
        return periodicPermits;
      }
      triggerNanos = notificationNanos.poll(PERMIT_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
    notifiedPermits.acquire();
    return notifiedPermits;
  }

  private void synchronizeTarget() throws IOException, InterruptedException {
    List<Refusal> refusals =
        new ArrayList<>(reconciler.reconcile(this::fetchEvents, this::recordAcceptance));
    refusals.addAll(invalidEvents);
    refusalCount = refusals.size();
    reporter.retainEvents(eventIds);
    for (Refusal refusal : refusals) {
      reporter.sendRefusal(refusal);
    }
    for (Event event : events) {
      reporter.sendDueReports(event, Instant.now());
    }
    reporter.requireNoRejection();
    lastSuccessNanos = System.nanoTime();
  }

  private void recordAcceptance() {
    if (triggerNanos != null) {
      acknowledgementTimer.record(Duration.ofNanos(System.nanoTime() - triggerNanos));
      triggerNanos = null;
    }
  }

  private List<Event> fetchEvents() throws IOException, InterruptedException {
    Map<String, Optional<Model.Program>> programById = new HashMap<>();
    List<Event> parsedEvents = new ArrayList<>();
    List<Refusal> refusals = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    for (JsonNode json : server.listObjects("/events", Map.of("targets", target.name()))) {
      Model.EventHeader header = Model.bind(json, Model.EventHeader.class);
      String id = header.id();
      if (header.targets().contains(target.name())
          && configuration.pricesByProgramId().containsKey(header.programID())) {
        ids.add(id);
        try {
          parsedEvents.add(parseEvent(header, Model.bind(json, Model.Event.class), programById));
          if (parsedEvents.getLast().isFrozen()) {
            refusals.add(
                new Refusal(
                    id,
                    Optional.empty(),
                    "unknown_units",
                    "the event names no units, and its program cannot be read"));
          }
        } catch (IllegalArgumentException e) {
          refusals.add(
              new Refusal(id, Optional.empty(), "invalid", String.valueOf(e.getMessage())));
        }
      }
    }
    eventIds = ids;
    events = parsedEvents;
    invalidEvents = refusals;
    return parsedEvents;
  }

  private Event parseEvent(
      Model.EventHeader header,
      Model.Event message,
      Map<String, Optional<Model.Program>> programById)
      throws IOException, InterruptedException {
    Optional<Model.Program> program = Optional.of(new Model.Program(List.of()));
    if (EventParser.needsProgram(message, target.listPayloadTypes())) {
      if (!programById.containsKey(header.programID())) {
        programById.put(header.programID(), fetchProgram(header.programID()));
      }
      program = Objects.requireNonNull(programById.get(header.programID()));
    }
    Set<String> otherPayloadTypes =
        configuration.targets().stream()
            .filter(other -> header.targets().contains(other.name()))
            .flatMap(other -> other.listPayloadTypes().stream())
            .collect(Collectors.toSet());
    Event event =
        new EventParser(
                target.listPayloadTypes(),
                otherPayloadTypes,
                program.map(Model.Program::payloadDescriptors).orElse(List.of()))
            .parseEvent(message, Instant.now());
    return program.isPresent() ? event : event.freeze();
  }

  /** Returns empty if the server does not show the program to this client. */
  private Optional<Model.Program> fetchProgram(String id) throws IOException, InterruptedException {
    try {
      JsonNode json = server.send("GET", VtnClient.getObjectPath("/programs", id), null);
      return Optional.of(Model.bind(json, Model.Program.class));
    } catch (VtnClient.RejectionException e) {
      if (e.getStatus() != 403 && e.getStatus() != 404) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
