package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the controller with a loop that reads each hub's socket to its end, in rotation. */
class HubOverloadTest {
  private static final int HUB_COUNT = 200;
  private static final int BATTERY_COUNT = 1000;
  private static final int TICK_MILLIS = 20;
  private static final int ATTACHMENT_WORK = 5 * BATTERY_COUNT;
  private static final int DETACHMENT_WORK = 2 * BATTERY_COUNT;

  private final class Hub implements OverloadController.Connection {
    final long attachMillis = nowMillis + 300;
    long readMillis = attachMillis;
    boolean isAttached;

    @Override
    public int getBatteryCount() {
      return isAttached ? BATTERY_COUNT : 0;
    }

    @Override
    public void setSuspended(boolean isSuspended) {
      rotation.remove(this);
      if (!isSuspended) {
        rotation.addLast(this);
      }
    }

    @Override
    public void disconnectForOverload() {
      connectionCount--;
      availableWork -= DETACHMENT_WORK;
      disconnectionCount++;
    }
  }

  private final OverloadController controller = new OverloadController();
  private final ArrayDeque<Hub> rotation = new ArrayDeque<>();
  private long nowMillis;
  private long readCount;
  private long workCount;
  private double availableWork;
  private int connectionCount;
  private int disconnectionCount;

  @ParameterizedTest
  @CsvSource({"0.9, 0.8", "0.5, 0.4", "0.2, 0.12"})
  void keepsTheHubsThatItCanServeAndReadmitsTheOthers(double cpuShare, double minMeanShare) {
    runLoop(30_000, HUB_COUNT, 3);

    double meanCount = runLoop(120_000, HUB_COUNT, cpuShare);
    assertTrue(meanCount >= minMeanShare * HUB_COUNT, () -> "meanCount=" + meanCount);
    assertTrue(disconnectionCount > 0);

    runLoop(12_000, HUB_COUNT, 3);
    assertEquals(HUB_COUNT, rotation.size());
  }

  @Test
  void disconnectsNoHubWhileThoseOfALostSiteAttach() {
    runLoop(30_000, HUB_COUNT / 2, 3);

    runLoop(30_000, HUB_COUNT, 1.3);

    assertEquals(0, disconnectionCount);
    assertEquals(HUB_COUNT, rotation.size());
  }

  @Test
  void disconnectsNoHubInAShortOverload() {
    runLoop(30_000, HUB_COUNT, 3);

    runLoop(5000, HUB_COUNT, 0.25);
    runLoop(10_000, HUB_COUNT, 3);

    assertEquals(0, disconnectionCount);
  }

  /** Returns the mean number of hubs whose input is at most 5 s old. */
  private double runLoop(int durationMillis, int hubCount, double cpuShare) {
    long servedCount = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      while (connectionCount < hubCount && controller.admitConnection()) {
        connectionCount++;
        rotation.addLast(new Hub());
        controller.addConnection(rotation.getLast());
      }
      availableWork = Math.min(0, availableWork) + cpuShare * HUB_COUNT * TICK_MILLIS;
      for (int count = rotation.size(); count > 0 && availableWork > 0; count--) {
        rotation.addLast(rotation.removeFirst());
        readInput(rotation.getLast());
      }
      long oldestMillis = rotation.stream().mapToLong(hub -> hub.readMillis).min().orElseThrow();
      controller.handleTick(Math.max(0, nowMillis - oldestMillis), readCount, workCount, nowMillis);
      servedCount +=
          rotation.stream()
              .filter(hub -> hub.isAttached && nowMillis - hub.readMillis <= 5000)
              .count();
    }
    return (double) servedCount * TICK_MILLIS / durationMillis;
  }

  private void readInput(Hub hub) {
    if (nowMillis >= hub.attachMillis) {
      long work =
          hub.isAttached ? (nowMillis - hub.readMillis) * BATTERY_COUNT / 1000 : ATTACHMENT_WORK;
      hub.isAttached = true;
      hub.readMillis = nowMillis;
      availableWork -= work;
      workCount += work;
      readCount++;
    }
  }
}
