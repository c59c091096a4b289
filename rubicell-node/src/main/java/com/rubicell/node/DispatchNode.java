package com.rubicell.node;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.node.storage.Replicas;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica of the dispatch journal. */
public final class DispatchNode {
  private static final long METRICS_INTERVAL_NANOS = 1_000_000_000;

  private static final String WARM_UP_THREAD_NAME = "warm-up";
  private static final ParallelLoop PARALLEL_LOOP =
      (iterationCount, body) -> IntStream.range(0, iterationCount).parallel().forEach(body);

  private DispatchNode() {}

  static void start(NodeContext context, SoftHeapLimit heapLimit) {
    JournalReplica journal = Replicas.open(context);
    var replica =
        new DispatchReplica(
            context.getEnvironment(),
            context.getSettings(),
            journal,
            PARALLEL_LOOP,
            context.getRevocations()::revoke);
    journal.start(replica);
    LinkHealthReporter.registerSource(context, () -> List.of(journal.getStatus().peerLinks()));
    CompletableFuture<Void> warmUp = startWarmUp(context);
    var heap = new HeapReservation(heapLimit, journal, replica);
    heap.updateReservation();
    context.getEnvironment().scheduleRepeating(METRICS_INTERVAL_NANOS, heap::updateReservation);
    context.setStatusSource(
        () -> {
          NodeStatus status = Replicas.describeStatus(journal.getStatus());
          return new NodeStatus(
              status.ready() && warmUp.isDone() && heap.updateReservation(), status.details());
        });
    registerGauge(
        context,
        "rubicell.dispatch.last.unsent.timestamp.seconds",
        () -> replica.getLastUnsentMillis() / 1000);
    var regionMetrics = new RegionMetrics(context.getMeterRegistry());
    context
        .getEnvironment()
        .scheduleRepeating(
            RegionMetrics.INTERVAL_NANOS,
            () -> {
              List<DispatchReply.RegionStatus> regions = replica.describeRegions();
              context.getEnvironment().executeOnWorker(() -> regionMetrics.recordRegions(regions));
            });
    registerGauge(context, "rubicell.dispatch.enrolled.batteries", replica::getBatteryCount);
    registerGauge(context, "rubicell.dispatch.last.seal.number", replica::getLastSealNumber);
    registerGauge(context, "rubicell.dispatch.seal.missing.shards", replica::countSilentShards);
    registerGauge(
        context,
        "rubicell.dispatch.sealed.until.timestamp.seconds",
        () -> (replica.getLastClosedPeriod() + 1) * context.getSettings().periodSeconds());
  }

  private static CompletableFuture<Void> startWarmUp(NodeContext context) {
    if (NodeMain.sharesFewCores(context)) {
      return CompletableFuture.allOf();
    }
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .iteratorForAppenders()
        .forEachRemaining(appender -> appender.addFilter(new WarmUpLogFilter()));
    return CompletableFuture.runAsync(
            () -> new DispatchWarmUp(PARALLEL_LOOP).runWorkload(),
            task -> Thread.ofPlatform().name(WARM_UP_THREAD_NAME).daemon().start(task))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                LoggerFactory.getLogger(DispatchNode.class)
                    .warn("The warm-up failed, so the first failover will be slower", failure);
              }
            });
  }

  /** Keeps the elections of the simulated cluster out of the node's log. */
  private static final class WarmUpLogFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return event.getThreadName().equals(WARM_UP_THREAD_NAME)
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }

  /** Samples {@code source} on the node thread, because gauges are read on another. */
  private static void registerGauge(NodeContext context, String name, LongSupplier source) {
    var value = new AtomicLong(source.getAsLong());
    Gauge.builder(name, value::get).register(context.getMeterRegistry());
    context
        .getEnvironment()
        .scheduleRepeating(METRICS_INTERVAL_NANOS, () -> value.set(source.getAsLong()));
  }
}
