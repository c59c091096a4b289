package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<String> startedNames = new ArrayList<>();
  private boolean canStart;
  private final HandshakeQueue queue = new HandshakeQueue(loop.eventLoop(), () -> canStart);

  @BeforeEach
  void freezeTime() {
    loop.freezeTime();
  }

  @Test
  void startsInOrderButOverdueOnesLastAndOnlyWithSpareTime() {
    addHandshake("first");
    addHandshake("second");
    advanceSeconds(HandshakeQueue.OVERDUE_SECONDS);
    addHandshake("third");
    addHandshake("fourth");
    advanceSeconds(1);
    assertEquals(List.of(), startedNames);

    canStart = true;
    advanceSeconds(1);
    advanceSeconds(1);
    assertEquals(List.of("third", "fourth", "second", "first"), startedNames);
  }

  @Test
  void skipsAClientThatHasLeftAndClosesOneThatIsAboutTo() {
    EmbeddedChannel expired = addHandshake("expired");
    advanceSeconds(HandshakeQueue.MAX_WAIT_SECONDS);
    addHandshake("waiting");
    addHandshake("closed").close().syncUninterruptibly();

    canStart = true;
    advanceSeconds(1);
    assertEquals(List.of("waiting"), startedNames);
    assertFalse(expired.isOpen());
  }

  @Test
  void isFullUntilItHasDrained() {
    for (int count = 0; count < 10_000; count++) {
      addHandshake("waiting");
    }
    advanceSeconds(1);
    assertTrue(queue.isFull());

    advanceSeconds(HandshakeQueue.MAX_WAIT_SECONDS);
    assertFalse(queue.isFull());
  }

  private EmbeddedChannel addHandshake(String name) {
    var channel = new EmbeddedChannel();
    queue.addHandshake(channel, () -> startedNames.add(name));
    return channel;
  }

  private void advanceSeconds(int seconds) {
    loop.advanceTimeBy(seconds, TimeUnit.SECONDS);
    loop.runScheduledPendingTasks();
    loop.runScheduledPendingTasks();
  }
}
