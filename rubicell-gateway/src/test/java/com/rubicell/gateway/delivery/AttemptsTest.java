package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private record Sent(
      long setpointIndex, long applyByMillis, long sentMillis, long deadlineMillis) {}

  @Test
  void eachSessionsListKeepsItsOwnAttemptsWhileIndexesAreReused() {
    var random = new SplittableRandom(1);
    var attempts = new Attempts();
    int[] firstAttempts = new int[20];
    List<List<Sent>> expected =
        Stream.<List<Sent>>generate(ArrayList::new).limit(firstAttempts.length).toList();
    for (long step = 1; step <= 5000; step++) {
      int session = random.nextInt(firstAttempts.length);
      List<Sent> sents = expected.get(session);
      int first = firstAttempts[session];
      if (sents.isEmpty() || random.nextBoolean()) {
        long sentMillis = step << 30;
        var sent = new Sent(step / 100, -step, sentMillis, sentMillis + random.nextInt(-5, 250));
        sents.add(sent);
        firstAttempts[session] =
            attempts.addAttempt(
                first,
                sent.setpointIndex(),
                sent.applyByMillis(),
                sentMillis,
                sent.deadlineMillis(),
                (int) -sent.applyByMillis());
      } else {
        Sent sent = sents.remove(random.nextInt(sents.size()));
        int attempt = attempts.findAttempt(first, sent.setpointIndex(), sent.applyByMillis());
        assertEquals(sent.sentMillis(), attempts.getSentMillis(attempt));
        assertEquals(sent.deadlineMillis(), attempts.getDeadlineMillis(attempt));
        assertEquals(-sent.applyByMillis(), attempts.getPosition(attempt));
        firstAttempts[session] = attempts.removeAttempt(first, attempt);
        assertEquals(
            Attempts.NONE,
            attempts.findAttempt(
                firstAttempts[session], sent.setpointIndex(), sent.applyByMillis()));
      }
    }
  }
}
