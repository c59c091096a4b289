package com.rubicell.node;

import com.rubicell.consensus.LinkHealth;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Publishes how a node reaches the replicas, as status details and as metrics. */
final class LinkHealthReporter {
  private static final long METRICS_INTERVAL_NANOS = 1_000_000_000;

  private LinkHealthReporter() {}

  /** {@code source} lists each journal that the node uses, starting with the dispatch journal. */
  static void registerSource(NodeContext context, Supplier<List<LinkHealth>> source) {
    context.setLinkDetailsSource(() -> describeLinks(source.get()));
    Set<String> registeredReplicas = new HashSet<>();
    var sample = new AtomicReference<>(source.get());
    context
        .getEnvironment()
        .scheduleRepeating(
            METRICS_INTERVAL_NANOS,
            () -> {
              sample.set(source.get());
              // A shard's replica gets its gauge when it is first unreachable.
              Stream.concat(
                      context.getConfiguration().getTopology().getNodes(NodeRole.DISPATCH).stream()
                          .map(NodeId::toString),
                      listUnreachableReplicas(Objects.requireNonNull(sample.get())).stream())
                  .filter(registeredReplicas::add)
                  .forEach(
                      replica ->
                          Gauge.builder(
                                  "rubicell.link.is.unreachable",
                                  () ->
                                      listUnreachableReplicas(Objects.requireNonNull(sample.get()))
                                              .contains(replica)
                                          ? 1
                                          : 0)
                              .tag("replica", replica)
                              .register(context.getMeterRegistry()));
            });
    Map.<String, ToDoubleFunction<List<LinkHealth>>>of(
            "slow", links -> links.getFirst().isSlow() ? 1 : 0,
            "round.trip.seconds",
                links ->
                    links.getFirst().roundTripMillis().stream().average().orElse(Double.NaN) / 1000,
            "unreachable.replicas", links -> listUnreachableReplicas(links).size())
        .forEach(
            (name, field) ->
                Gauge.builder(
                        "rubicell.link." + name,
                        () -> field.applyAsDouble(Objects.requireNonNull(sample.get())))
                    .register(context.getMeterRegistry()));
  }

  private static Map<String, ?> describeLinks(List<LinkHealth> links) {
    Map<String, Object> details = new TreeMap<>();
    links.getFirst().roundTripMillis().ifPresent(millis -> details.put("round_trip_ms", millis));
    details.put("slow", links.getFirst().isSlow());
    details.put("unreachable_replicas", listUnreachableReplicas(links));
    return details;
  }

  private static List<String> listUnreachableReplicas(List<LinkHealth> links) {
    return links.stream()
        .flatMap(health -> health.unreachableReplicas().stream())
        .map(NodeId::toString)
        .toList();
  }
}
