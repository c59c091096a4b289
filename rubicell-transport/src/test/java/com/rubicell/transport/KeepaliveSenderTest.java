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
  private final KeepaliveSender sender =
      new KeepaliveSender(channel.eventLoop(), (destination, _) -> destinations.add(destination));

  @Test
  void sendsAtEachIntervalOfAStallUntilTheDurationHasPassed() {
    channel.freezeTime();
    sender.renewKeepalive(PEERS, new Keepalive(), 1, Long.MAX_VALUE);
    runIntervals(3);
    assertEquals(3, destinations.size());

    sender.renewKeepalive(PEERS, new Keepalive(), 1, 0);
    runIntervals(3);
    assertEquals(3, destinations.size());
  }

  private void runIntervals(int intervalCount) {
    for (int i = 0; i < intervalCount; i++) {
      channel.advanceTimeBy(1, TimeUnit.NANOSECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
