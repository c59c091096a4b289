package com.rubicell.settler.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.model.statement.StatementPage;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingQueryTest {
  private static final List<NodeId> SETTLERS =
      Stream.of("settler-0", "settler-1", "settler-2").map(NodeId::parse).toList();

  private final CompletableFuture<Map<NodeId, SettlerAnswer.Body>> result =
      new CompletableFuture<>();

  @Test
  void findsContentThatOnlyTheLastSettlerHas() {
    PendingQuery query = sendQuery(new SettlerQuery.GetProof(1, 2));
    query.handleAnswer(SETTLERS.get(0), new SettlerAnswer.NotFound());
    query.handleAnswer(SETTLERS.get(1), new SettlerAnswer.NotFound());
    for (int retryCount = 0; retryCount < 100; retryCount++) {
      query.retryQuery();
      query.handleAnswer(SETTLERS.get(2), new SettlerAnswer.InProgress());
    }
    query.handleAnswer(SETTLERS.get(2), new SettlerAnswer.Proof("1"));
    assertEquals(Map.of(SETTLERS.get(2), new SettlerAnswer.Proof("1")), result.resultNow());
  }

  @Test
  void doesNotReportAbsenceFromAMinority() {
    PendingQuery query = sendQuery(new SettlerQuery.GetProof(1, 2));
    query.handleAnswer(SETTLERS.get(0), new SettlerAnswer.NotFound());
    query.handleAnswer(SETTLERS.get(0), new SettlerAnswer.NotFound());
    query.handleAnswer(SETTLERS.get(1), new SettlerAnswer.Unavailable("catching up"));
    retryUntilDone(query);
    assertEquals(
        "too few settlers are available: {settler-1=catching up, settler-2=no answer}",
        result.exceptionNow().getMessage());
  }

  @Test
  void listsFromAMajorityWhenOneSettlerIsDown() {
    var page =
        new SettlerAnswer.Page(
            new StatementPage(List.of(), false, List.of()), List.of(), false, false);
    PendingQuery query = sendQuery(new SettlerQuery.ListStatements(0, 9));
    query.handleAnswer(SETTLERS.get(1), page);
    query.handleAnswer(SETTLERS.get(2), page);
    assertFalse(result.isDone());
    retryUntilDone(query);
    assertEquals(Map.of(SETTLERS.get(1), page, SETTLERS.get(2), page), result.resultNow());
  }

  @ParameterizedTest
  @CsvSource({"10, 3", "1000, 2"})
  void listingWithAMajorityWaitsForASlowSettlerButNotForAHungOne(
      int slowRetryCount, int expectedPageCount) {
    var page =
        new SettlerAnswer.Page(
            new StatementPage(List.of(), false, List.of()), List.of(), false, false);
    PendingQuery query = sendQuery(new SettlerQuery.ListStatements(0, 9));
    query.handleAnswer(SETTLERS.get(1), page);
    query.handleAnswer(SETTLERS.get(2), page);
    retryWhileInProgress(query, slowRetryCount);
    if (!result.isDone()) {
      query.handleAnswer(SETTLERS.get(0), page);
    }
    assertEquals(expectedPageCount, result.resultNow().size());
  }

  @Test
  void reportsAbsenceFromAMajorityWhenOneSettlerIsHung() {
    PendingQuery query = sendQuery(new SettlerQuery.GetProof(1, 2));
    query.handleAnswer(SETTLERS.get(1), new SettlerAnswer.NotFound());
    query.handleAnswer(SETTLERS.get(2), new SettlerAnswer.NotFound());
    retryWhileInProgress(query, 1000);
    assertEquals(Map.of(), result.resultNow());
  }

  private void retryWhileInProgress(PendingQuery query, int maxRetryCount) {
    for (int retryCount = 0; retryCount < maxRetryCount && !result.isDone(); retryCount++) {
      query.retryQuery();
      query.handleAnswer(SETTLERS.get(0), new SettlerAnswer.InProgress());
    }
  }

  private void retryUntilDone(PendingQuery query) {
    for (int retryCount = 0; retryCount < 100 && !result.isDone(); retryCount++) {
      query.retryQuery();
    }
  }

  private PendingQuery sendQuery(SettlerQuery.Body body) {
    var query =
        new PendingQuery(
            new Simulation(1).startNode(NodeId.parse("api-0")),
            new SettlerQuery(1, body),
            SETTLERS,
            result);
    query.sendQuery();
    return query;
  }
}
