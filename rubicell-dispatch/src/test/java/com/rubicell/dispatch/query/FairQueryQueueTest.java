package com.rubicell.dispatch.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest.FindOutcome;
import com.rubicell.dispatch.request.DispatchRequest.GetFleet;
import com.rubicell.dispatch.request.DispatchRequest.Query;
import org.junit.jupiter.api.Test;

final class FairQueryQueueTest {
  private final FairQueryQueue queue = new FairQueryQueue();
  private int responderCount;
  private int discardCount;

  @Test
  void givesCallersEqualTimeWhateverTheirQueriesCost() {
    for (int i = 1; i <= 250; i++) {
      addQuery("viewer", new GetFleet(i), 0);
    }
    assertEquals("FFFFF", serveQueries(5, 0));
    for (int i = 0; i < 10; i++) {
      addQuery("operator", new FindOutcome("id-" + i), 0);
    }
    assertEquals("oooFoooFoooFoFF", serveQueries(15, 0));
  }

  @Test
  void chargesACallerThatSendsOneQueryAtATime() {
    for (int i = 0; i < 10; i++) {
      addQuery("operator", new FindOutcome("id-" + i), 0);
    }
    addQuery("viewer", new GetFleet(1), 0);
    assertEquals("oF", serveQueries(2, 0));
    addQuery("viewer", new GetFleet(2), 0);
    assertEquals("oooF", serveQueries(4, 0));
  }

  @Test
  void answersEqualQueriesOfAllCallersOnce() {
    addQuery("viewer", new GetFleet(1), 0);
    addQuery("viewer", new GetFleet(1), 0);
    addQuery("operator", new GetFleet(1), 0);
    assertEquals("F", serveQueries(3, 0));
    assertEquals(3, responderCount);
  }

  @Test
  void discardsQueriesThatHaveWaitedTooLong() {
    addQuery("viewer", new GetFleet(1), 0);
    addQuery("viewer", new FindOutcome("id"), 1);
    assertEquals("o", serveQueries(2, FairQueryQueue.MAX_WAIT_MILLIS));
    assertEquals(1, discardCount);
  }

  private void addQuery(String caller, Query query, long timeMillis) {
    queue.addWaiter(
        caller, new FairQueryQueue.Waiter(query, timeMillis, _ -> {}, () -> discardCount++));
  }

  /** Returns F for each fleet query, which costs 3, and o for each lookup, which costs 1. */
  private String serveQueries(int queryCount, long timeMillis) {
    var order = new StringBuilder();
    for (int i = 0; i < queryCount; i++) {
      queue.serveNextQuery(
          timeMillis,
          (query, responders) -> {
            responderCount += responders.size();
            order.append(query instanceof GetFleet ? 'F' : 'o');
            return query instanceof GetFleet ? 3 : 1;
          });
    }
    return order.toString();
  }
}
