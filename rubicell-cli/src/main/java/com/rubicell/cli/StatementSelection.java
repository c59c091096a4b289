package com.rubicell.cli;

import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementSummary;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select one published revision, or all revisions of a span of periods. */
final class StatementSelection {
  @Option(
      names = "--period",
      paramLabel = "PERIOD",
      description = "One period: its index, or a time within it such as 2027-01-31T17:30:00Z.")
  private @Nullable String period;

  @Option(
      names = "--revision",
      paramLabel = "NUMBER",
      description = "The revision of --period (default: the latest).")
  private @Nullable Integer revision;

  @Option(
      names = "--from",
      paramLabel = "PERIOD",
      description = "First period of a span: an index, a time or a settlement date.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "PERIOD", description = "Last period of a span, inclusive.")
  private @Nullable String to;

  /** Lists every revision of a span of periods. */
  interface SpanLister {
    List<StatementSummary> listStatements(String from, String to) throws IOException;
  }

  boolean isSinglePeriod() {
    return period != null;
  }

  boolean isSpan() {
    return from != null || to != null;
  }

  /** Returns exactly one revision for {@code --period}, and all revisions if no option is given. */
  List<ListedStatement> selectStatements(StatementClient client) throws IOException {
    return selectStatements(client, client::listStatements);
  }

  List<ListedStatement> selectStatements(StatementClient client, SpanLister spanLister)
      throws IOException {
    if (period == null) {
      if (revision != null) {
        throw new IllegalArgumentException("--revision needs --period");
      }
      return ListedStatement.markSuperseded(
          spanLister.listStatements(
              Objects.requireNonNullElse(from, "0"),
              Objects.requireNonNullElse(to, Long.toString(Long.MAX_VALUE))));
    }
    if (isSpan()) {
      throw new IllegalArgumentException("--period cannot be combined with --from or --to");
    }
    List<StatementSummary> revisions = client.listStatements(period, period);
    if (revisions.isEmpty()) {
      throw new IOException("period " + period + " has no published statement");
    }
    if (revisions.getFirst().period() != revisions.getLast().period()) {
      throw new IllegalArgumentException(
          "--period " + period + " matches several periods; use --from and --to for a date");
    }
    int latestRevision = revisions.getLast().revision();
    int selectedRevision = Objects.requireNonNullElse(revision, latestRevision);
    return List.of(
        ListedStatement.markSuperseded(revisions).stream()
            .filter(statement -> statement.summary().revision() == selectedRevision)
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        "period "
                            + period
                            + " has no revision "
                            + selectedRevision
                            + "; the latest is "
                            + latestRevision)));
  }
}
