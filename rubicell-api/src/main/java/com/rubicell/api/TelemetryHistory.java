package com.rubicell.api;

import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.protocol.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Fetches every sample of the dispatch leader, and keeps the recent ones. All api nodes hold the
 * same samples, so a stream can resume on any. Any thread may read them.
 */
public final class TelemetryHistory {
  public static final int SECONDS = 600;

  private static final long RETRY_DELAY_NANOS = 50_000_000;

  private final Environment environment;
  private final DispatchClient client;
  private final NavigableMap<Long, TelemetrySample> sampleBySecond = new ConcurrentSkipListMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile long receiveNanos;

  /** Call it on the node thread. */
  public TelemetryHistory(Environment environment, DispatchClient client) {
    this.environment = environment;
    this.client = client;
    environment.schedule(RETRY_DELAY_NANOS, this::requestSample);
  }

  /** Call it on the node thread, where {@code listener} runs after each new sample. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public Optional<TelemetrySample> findLatest() {
    return Optional.ofNullable(sampleBySecond.lastEntry()).map(Map.Entry::getValue);
  }

  /** Returns whether a sample has arrived within the time after which a silent stream ends. */
  public boolean isCurrent() {
    return environment.getMonotonicNanos() - receiveNanos
        < EventStream.MAX_SILENCE_MILLIS * 1_000_000;
  }

  public Optional<TelemetrySample> findFirstAfter(long second) {
    return Optional.ofNullable(sampleBySecond.higherEntry(second)).map(Map.Entry::getValue);
  }

  /** Returns a view of the samples, oldest first. */
  public Collection<TelemetrySample> getSamples() {
    return sampleBySecond.values();
  }

  private void requestSample() {
    client.sendQuery(
        new DispatchRequest.AwaitTelemetry(findLatest().map(TelemetrySample::getSecond).orElse(0L)),
        TelemetrySample.class,
        reply -> {
          reply.ifPresent(this::addSample);
          environment.schedule(reply.isPresent() ? 0 : RETRY_DELAY_NANOS, this::requestSample);
        });
  }

  private void addSample(TelemetrySample sample) {
    receiveNanos = environment.getMonotonicNanos();
    long second = sample.getSecond();
    // The samples share one list of ids.
    List<String> regionIds =
        findLatest()
            .map(TelemetrySample::regionIds)
            .filter(sample.regionIds()::equals)
            .orElse(sample.regionIds());
    sampleBySecond.putIfAbsent(
        second, new TelemetrySample(sample.timeMillis(), regionIds, sample.regions()));
    sampleBySecond.headMap(second - SECONDS, true).clear();
    // Journal time may be earlier after a restore.
    sampleBySecond.tailMap(second, false).clear();
    listeners.forEach(Runnable::run);
  }
}
