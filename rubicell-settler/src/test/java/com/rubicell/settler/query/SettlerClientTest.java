package com.rubicell.settler.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettlerClientTest {
  private static final SettlerAnswer.Page LAGGING_PAGE =
      new SettlerAnswer.Page(
          new StatementPage(List.of(), false, List.of()),
          List.of(new StatementDigest(5, 0, 1, Digest.ZERO)),
          false,
          false);

  @Test
  void countsASettlerThatMayLackDigestsOnlyIfAllAnswer() throws IOException {
    var current = new SettlerAnswer.Page(LAGGING_PAGE.page(), List.of(), false, false);
    var restarted = new SettlerAnswer.Page(LAGGING_PAGE.page(), List.of(), true, false);

    assertThrows(
        IOException.class, () -> SettlerClient.mergePages(List.of(current, restarted), 9, 3));
    assertEquals(current.page(), SettlerClient.mergePages(List.of(current, current), 9, 3));
    assertEquals(current.page(), SettlerClient.mergePages(Collections.nCopies(3, restarted), 9, 3));
  }

  @Test
  void refusesAListingFromAMajorityThatLacksAJournaledStatement() {
    assertThrows(
        IOException.class,
        () -> SettlerClient.mergePages(List.of(LAGGING_PAGE, LAGGING_PAGE), 9, 3));
  }

  @Test
  void listsIfOneSettlerOfTheMajorityHasTheStatement() throws IOException {
    var expected =
        new StatementPage(
            List.of(
                new StatementSummary(
                    5, 0, 1, Digest.ZERO.toHex(), "", "", 1, "0", 0, 0, List.of())),
            false,
            List.of());

    assertEquals(
        expected,
        SettlerClient.mergePages(
            List.of(LAGGING_PAGE, new SettlerAnswer.Page(expected, List.of(), false, false)),
            9,
            3));
  }

  @Test
  void listsWithoutAStatementThatNoSettlerHas() throws IOException {
    assertEquals(
        LAGGING_PAGE.page(), SettlerClient.mergePages(Collections.nCopies(3, LAGGING_PAGE), 9, 3));
  }

  @Test
  void refusesAListingOfAllSettlersIfOneMayHavePublishedBeforeItsRestart() {
    var restarted =
        new SettlerAnswer.Page(LAGGING_PAGE.page(), LAGGING_PAGE.missingStatements(), false, true);

    assertThrows(
        IOException.class,
        () -> SettlerClient.mergePages(List.of(LAGGING_PAGE, LAGGING_PAGE, restarted), 9, 3));
  }
}
