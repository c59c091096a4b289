package com.rubicell.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class DelayedSendQueueTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final DelayedSendQueue queue = new DelayedSendQueue(channel.eventLoop(), Runnable::run);
  private final List<String> sentMessages = new ArrayList<>();

  @Test
  void keepsTheOrderWhenTheDelayEnds() {
    channel.freezeTime();
    queue.submitSend(70, () -> sentMessages.add("delayed"));
    queue.submitSend(0, () -> sentMessages.add("queued"));
    advanceTime(69);
    assertEquals(List.of(), sentMessages);

    advanceTime(1);
    queue.submitSend(0, () -> sentMessages.add("immediate"));
    assertEquals(List.of("delayed", "queued", "immediate"), sentMessages);
  }

  private void advanceTime(int durationMillis) {
    channel.advanceTimeBy(durationMillis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
