package com.rubicell.dispatch.query;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.leader.ReadingSums;
import com.rubicell.dispatch.delivery.leader.RegionTelemetry;
import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.request.TelemetrySample.RegionSample;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.LostBatteries;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Takes one sample of all regions in each second of one leadership, for all api nodes. */
final class TelemetrySampler {
  /**
   * How long a new leader waits for the readings of the batteries that the journal has available.
   */
  private static final long MAX_FIRST_DELAY_MILLIS = 1_500;

  private static final long POLL_NANOS = 20_000_000;

  /** Api nodes keep as many, and one that was paused or cut off fetches those that it missed. */
  private static final int RETAINED_SAMPLE_COUNT = 600;

  /** Gateways drop older readings, so only a summary from before a pause has such a mean age. */
  private static final long MAX_MEAN_AGE_MILLIS = 6_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final List<Consumer<DispatchReply>> responders = new ArrayList<>();
  private final NavigableMap<Long, TelemetrySample> sampleBySecond = new TreeMap<>();
  private TelemetrySample latest = new TelemetrySample(0, List.of(), List.of());
  private boolean isScheduled = true;

  TelemetrySampler(LeaderLog log, DispatchState state, DeliveryCoordinator delivery) {
    this.log = log;
    this.state = state;
    this.delivery = delivery;
    long deadlineMillis = log.getTimeMillis() + MAX_FIRST_DELAY_MILLIS;
    log.schedule(POLL_NANOS, () -> awaitFirstReports(deadlineMillis));
  }

  void addWaiter(long lastSecond, Consumer<DispatchReply> responder) {
    var missed = sampleBySecond.higherEntry(lastSecond);
    if (lastSecond != 0 && missed != null) {
      responder.accept(missed.getValue());
      return;
    }
    long second = log.getTimeMillis() / 1000;
    if (latest.getSecond() == second && lastSecond != second) {
      responder.accept(latest);
      return;
    }
    responders.add(responder);
    if (!isScheduled) {
      isScheduled = true;
      log.schedule(lastSecond == second ? computeDelayNanos() : 0, this::answerWaiters);
    }
  }

  RegionSample sampleRegion(int regionIndex, long timeMillis) {
    RegionTelemetry telemetry = delivery.getTelemetry(regionIndex);
    ReadingSums readings = delivery.getReadingSums(regionIndex);
    Region region = state.getFleet().getRegion(regionIndex);
    Optional<Schedule.Level> level = state.getSchedule().findLevelInForce(regionIndex, timeMillis);
    long instructedWatts =
        level.map(current -> current.profile().computeWatts(timeMillis)).orElse(0L);
    LostBatteries lost =
        LostBatteries.collectBatteries(
            delivery.listLostRosters(regionIndex), Long.MAX_VALUE, new BitSet(), timeMillis);
    long outputWatts =
        telemetry.output().deliveredWatts()
            + lost.watts()
            + (state.getMarket().hasBaselineRule(state.getPeriod(timeMillis))
                ? telemetry.output().uninstructedWatts()
                    + telemetry.ownUse().getWatts(OwnUseState.UNMETERED)
                    + lost.sumReleasedWatts(region.getOwnUse())
                : 0);
    long errorWatts = level.isPresent() ? outputWatts - instructedWatts : 0;
    long shortfallWatts =
        Math.clamp(-errorWatts, Math.min(0, instructedWatts), Math.max(0, instructedWatts));
    long ageMillis = readings.computeMeanAgeMillis(timeMillis);
    return new RegionSample(
        level.map(Schedule.Level::instructionIndex).orElse(0L),
        instructedWatts,
        shortfallWatts,
        errorWatts + shortfallWatts,
        telemetry.meteredWatts(),
        telemetry.sumReleasedWatts(),
        telemetry.output().sumUnmovedWatts(),
        readings.estimateStoredWattHours(telemetry.reportingBatteryCount()),
        readings.oldestMillis() < timeMillis - MAX_MEAN_AGE_MILLIS
            ? 0
            : telemetry.reportingBatteryCount(),
        region.getOffsetCount() - region.getVacatedOffsets().cardinality(),
        Math.clamp(ageMillis, 0, Integer.MAX_VALUE));
  }

  /** Until the gateways' first reports are merged, the sums would show a false dip. */
  private void awaitFirstReports(long deadlineMillis) {
    long availableCount = 0;
    long missingCount = 0;
    for (int i = 0; i < state.getRegionCount(); i++) {
      int count = state.getFleet().getRegion(i).countAvailable();
      availableCount += count;
      missingCount += Math.max(0, count - delivery.countReportingBatteries(i));
    }
    if (1000 * missingCount > availableCount && log.getTimeMillis() < deadlineMillis) {
      log.schedule(POLL_NANOS, () -> awaitFirstReports(deadlineMillis));
    } else {
      answerWaiters();
    }
  }

  private long computeDelayNanos() {
    return (1000 - log.getTimeMillis() % 1000) * 1_000_000;
  }

  private void answerWaiters() {
    long timeMillis = log.getTimeMillis();
    if (!responders.isEmpty() && latest.getSecond() == timeMillis / 1000) {
      log.schedule(computeDelayNanos(), this::answerWaiters);
      return;
    }
    // An entry that is dated before the sample may not be applied yet.
    log.awaitApplied(log.getLastIndex(), () -> takeSample(timeMillis));
  }

  private void takeSample(long timeMillis) {
    isScheduled = false;
    if (!responders.isEmpty()) {
      latest =
          new TelemetrySample(
              timeMillis,
              List.copyOf(state.getFleet().getRegionIds()),
              IntStream.range(0, state.getRegionCount())
                  .mapToObj(regionIndex -> sampleRegion(regionIndex, timeMillis))
                  .toList());
      sampleBySecond.put(latest.getSecond(), latest);
      sampleBySecond.headMap(latest.getSecond() - RETAINED_SAMPLE_COUNT, true).clear();
      responders.forEach(responder -> responder.accept(latest));
      responders.clear();
    }
  }
}
