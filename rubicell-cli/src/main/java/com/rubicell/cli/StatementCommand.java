package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code statement} command. */
@Command(
    description = "List published statements, or print one.",
    subcommands = RotateKeyCommand.class)
public final class StatementCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-10s  %-20s  %-13s  %8s  %14s  %8s  %-19s  %s%n";

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private StatementSelection selection = new StatementSelection();

  @Option(
      names = "--json",
      description = "Print JSON: the signed bytes for --period, and otherwise the list.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    try (ApiClient apiClient = connection.createApiClient(AccessRole.AUDITOR)) {
      var client = new StatementClient(apiClient);
      List<ListedStatement> statements = selection.selectStatements(client);
      if (printsJson) {
        byte[] json =
            selection.isSinglePeriod()
                ? client.getStatement(
                    statements.getFirst().summary().period(),
                    statements.getFirst().summary().revision())
                : StatementJson.encodeValue(statements);
        output.print(new String(json, StandardCharsets.UTF_8));
      } else {
        printTable(statements, output);
      }
    }
    output.flush();
    return 0;
  }

  private static void printTable(List<ListedStatement> statements, PrintWriter output) {
    output.printf(
        ROW_FORMAT,
        "PERIOD",
        "START",
        "SETTLEMENT",
        "REVISION",
        "NET GBP",
        "COMPLETE",
        "SIGNERS",
        "STATUS");
    for (ListedStatement listed : statements) {
      StatementSummary statement = listed.summary();
      output.printf(
          ROW_FORMAT,
          statement.period(),
          statement.periodStart(),
          statement.settlementDate() + "/" + statement.settlementPeriod(),
          statement.revision(),
          new BigDecimal(statement.netPence()).movePointLeft(2).toPlainString(),
          formatCompleteness(statement),
          String.join(",", statement.signers()),
          listed.superseded() ? "superseded" : "latest");
    }
  }

  private static String formatCompleteness(StatementSummary statement) {
    if (statement.readingsExpected() == 0) {
      return "-";
    }
    return BigDecimal.valueOf(100 * statement.readingsCounted())
            .divide(BigDecimal.valueOf(statement.readingsExpected()), 2, RoundingMode.DOWN)
        + "%";
  }
}
