package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the controller with a loop that reads its sockets in rotation. */
class OverloadControllerTest {
  private static final int FLEET_SIZE = 1000;
  private static final int TICK_MILLIS = 20;
  private static final int CLIENT_TIMEOUT_MILLIS = 6000;
  private static final int AMPLE_READS_PER_SECOND = 100 * FLEET_SIZE;

  private static final class Client implements OverloadController.Connection {
    boolean isSuspended;
    long readMillis;

    @Override
    public int getBatteryCount() {
      return 1;
    }

    @Override
    public void disconnectForOverload() {
      throw new AssertionError("a single battery must be suspended instead");
    }

    @Override
    public void setSuspended(boolean isSuspended) {
      this.isSuspended = isSuspended;
    }
  }

  private final OverloadController controller = new OverloadController();
  private final List<Client> clients =
      new ArrayList<>(Stream.generate(Client::new).limit(FLEET_SIZE).toList());
  private long nowMillis;
  private long passStartMillis;
  private long drainedMillis;
  private long readCount;
  private int nextIndex;

  @BeforeEach
  void addClients() {
    clients.forEach(controller::addConnection);
  }

  @ParameterizedTest
  @CsvSource({"450, 1000", "200, 280", "50, 70"})
  void keepsTheClientsThatItCanRead(int readsPerSecond, int minClientCount) {
    runLoop(60_000, readsPerSecond);

    long servedCount =
        clients.stream()
            .filter(
                client -> nowMillis - client.readMillis <= 2 * OverloadController.MAX_PASS_MILLIS)
            .count();
    assertTrue(servedCount >= minClientCount, () -> "served " + servedCount);
  }

  @Test
  void losesNoClientInAShortOverload() {
    runLoop(4500, 50);
    assertTrue(controller.getSuspendedCount() > FLEET_SIZE / 2);

    runLoop(10_000, AMPLE_READS_PER_SECOND);
    assertEquals(FLEET_SIZE, clients.size());
    assertFalse(controller.isSaturated());
  }

  @Test
  void ignoresAPauseAndRepeatedFanOuts() {
    nowMillis += 5000;
    controller.handleTick(5000, 0, 0, nowMillis);
    assertFalse(controller.isSaturated());
    for (int tick = 0; tick < 1000; tick++) {
      nowMillis += TICK_MILLIS;
      controller.handleTick(tick % 45L * TICK_MILLIS, 0, 0, nowMillis);
      assertFalse(controller.isSaturated());
    }
  }

  @Test
  void isSaturatedOnlyWhileInputAlwaysWaitsLong() {
    runLoop(2000, 4 * FLEET_SIZE);
    assertFalse(controller.isSaturated());

    runLoop(3000, FLEET_SIZE);
    assertTrue(controller.isSaturated());
    assertEquals(0, controller.getSuspendedCount());

    runLoop(1000, AMPLE_READS_PER_SECOND);
    assertFalse(controller.isSaturated());
  }

  private void runLoop(int durationMillis, int readsPerSecond) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      for (int count = readsPerSecond * TICK_MILLIS / 1000; count > 0; count--) {
        readNextClient();
      }
      controller.handleTick(nowMillis - drainedMillis, readCount, readCount, nowMillis);
    }
  }

  private void readNextClient() {
    while (nextIndex < clients.size() && clients.get(nextIndex).isSuspended) {
      nextIndex++;
    }
    if (nextIndex == clients.size()) {
      nextIndex = 0;
      drainedMillis = passStartMillis;
      passStartMillis = nowMillis;
    } else if (nowMillis - clients.get(nextIndex).readMillis > CLIENT_TIMEOUT_MILLIS) {
      controller.removeConnection(clients.remove(nextIndex));
    } else {
      clients.get(nextIndex++).readMillis = nowMillis;
      readCount++;
    }
  }
}
