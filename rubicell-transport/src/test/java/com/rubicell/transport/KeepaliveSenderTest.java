package com.rubicell.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class KeepaliveSenderTest {
  record Keepalive() implements Message {}

  private static final List<NodeId> PEERS = List.of(NodeId.parse("dispatch-1"));

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<NodeId> destinations = new ArrayList<>();
  private long cpuNanos;
  private final KeepaliveSender sender =
      new KeepaliveSender(
          channel.eventLoop(), (destination, _) -> destinations.add(destination), _ -> cpuNanos);

  @Test
  void sendsAtEachIntervalOfAStallUntilTheDurationHasPassed() {
    channel.freezeTime();
    sender.renewKeepalive(PEERS, new Keepalive(), 1, 4);
    runIntervals(1);
    assertEquals(0, destinations.size());
    runIntervals(3);
    assertEquals(3, destinations.size());
    runIntervals(3);
    assertEquals(3, destinations.size());
  }

  @Test
  void sendsForEightDurationsWhileTheNodeThreadUsesCpu() {
    channel.freezeTime();
    sender.renewKeepalive(PEERS, new Keepalive(), 1, 4);
    for (int i = 0; i < 100; i++) {
      cpuNanos++;
      runIntervals(1);
    }
    assertEquals(30, destinations.size()); // At intervals 2 to 31.
  }

  private void runIntervals(int intervalCount) {
    for (int i = 0; i < intervalCount; i++) {
      channel.advanceTimeBy(1, TimeUnit.NANOSECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
