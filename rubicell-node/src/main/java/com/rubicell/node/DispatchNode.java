package com.rubicell.node;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.replica.Replicas;
import com.rubicell.transport.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Runs one replica of the dispatch journal. */
public final class DispatchNode {
  private static final long METRICS_INTERVAL_NANOS = 1_000_000_000;

  private DispatchNode() {}

  public static void start(NodeContext context) {
    JournalReplica journal = Replicas.open(context);
    var replica =
        new DispatchReplica(
            context.getEnvironment(),
            context.getSettings(),
            journal,
            (iterationCount, body) -> IntStream.range(0, iterationCount).parallel().forEach(body),
            context.getRevocations()::revoke);
    journal.start(replica);
    registerGauge(context, "rubicell.dispatch.enrolled.batteries", replica::getBatteryCount);
    registerGauge(context, "rubicell.dispatch.last.seal.number", replica::getLastSealNumber);
    registerGauge(
        context,
        "rubicell.dispatch.sealed.until.timestamp.seconds",
        () -> (replica.getLastClosedPeriod() + 1) * context.getSettings().periodSeconds());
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
