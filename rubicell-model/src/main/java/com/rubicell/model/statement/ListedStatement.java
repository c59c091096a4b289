package com.rubicell.model.statement;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;

/**
 * A revision in a listing.
 *
 * @param superseded whether its period has a later revision, which replaces its amount
 */
public record ListedStatement(@JsonUnwrapped StatementSummary summary, boolean superseded) {
  /** A {@link StatementPage} as the API returns it. */
  public record Page(
      List<ListedStatement> statements, boolean truncated, List<Long> pendingPeriods) {}

  /**
   * {@code summaries} ascend by period and revision, and end each period with its latest revision.
   */
  public static List<ListedStatement> markSuperseded(List<StatementSummary> summaries) {
    var statements = new ArrayList<ListedStatement>();
    for (StatementSummary summary : summaries) {
      int nextIndex = statements.size() + 1;
      statements.add(
          new ListedStatement(
              summary,
              nextIndex < summaries.size()
                  && summaries.get(nextIndex).period() == summary.period()));
    }
    return statements;
  }
}
