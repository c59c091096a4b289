package com.rubicell.cli;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Invoice;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.RegionTotals;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.command.InvoiceFormat;
import com.rubicell.verifier.command.InvoicedPeriodsOption;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code invoice} command. */
@Command(description = "Total the latest revisions of a span by day and region.")
public final class InvoiceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PERIOD",
      description = "First period: an index, a time or a settlement date.")
  private String from = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PERIOD",
      description = "Last period, inclusive.")
  private String to = "";

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "The checkpoint of an earlier invoice. Also gives the adjustments since then.")
  private @Nullable Path checkpointFile;

  @Mixin private InvoicedPeriodsOption invoicedPeriods = new InvoicedPeriodsOption();

  @Option(names = "--csv", description = "Print CSV.")
  private boolean printsCsv;

  @Option(names = "--json", description = "Print JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    if (printsCsv && printsJson) {
      throw new IllegalArgumentException("--csv cannot be combined with --json");
    }
    LongPredicate isInvoicedPeriod =
        invoicedPeriods.parsePeriods(
            spec.commandLine(), checkpointFile != null, /* printsInvoice= */ true);
    Optional<Checkpoint> checkpoint =
        Optional.ofNullable(checkpointFile).map(ExportCommand::readCheckpoint);
    long checkpointSeal = checkpoint.map(Checkpoint::sealNumber).orElse(0L);
    var periods = new ArrayList<Invoice.Period>();
    try (ApiClient apiClient = connection.createApiClient(AccessRole.AUDITOR)) {
      var client = new StatementClient(apiClient);
      var previousByPeriod = new HashMap<Long, StatementSummary>();
      var corrections = ApprovedCorrections.fetchCorrections(apiClient, to);
      List<StatementSummary> statements = client.listCompleteStatements(from, to);
      corrections.requireInStatements(statements);
      if (checkpoint.isPresent()) {
        requirePublishedCheckpoint(client, statements, checkpoint.get());
      }
      statements.stream()
          .max(Comparator.comparingLong(StatementSummary::seal))
          .ifPresent(
              newest ->
                  spec.commandLine()
                      .getErr()
                      .printf(
                          "The checkpoint of this invoice is that of period %s, revision %s (seal %s).%nPass it to a later invoice with %s %s-%s, which a checkpoint does not record.%n",
                          newest.period(),
                          newest.revision(),
                          newest.seal(),
                          InvoicedPeriodsOption.NAME,
                          statements.getFirst().period(),
                          statements.getLast().period()));
      for (ListedStatement listed : ListedStatement.markSuperseded(statements)) {
        StatementSummary statement = listed.summary();
        if (statement.seal() <= checkpointSeal && isInvoicedPeriod.test(statement.period())) {
          previousByPeriod.put(statement.period(), statement);
        }
        if (!listed.superseded()) {
          periods.add(fetchPeriod(client, statement, previousByPeriod.remove(statement.period())));
        }
      }
    }
    if (periods.isEmpty()) {
      throw new IOException("no statement is published from " + from + " to " + to);
    }
    InvoiceFormat format =
        printsCsv ? InvoiceFormat.CSV : printsJson ? InvoiceFormat.JSON : InvoiceFormat.TABLE;
    format.printInvoice(Invoice.sumPeriods(periods), spec.commandLine().getOut());
    return 0;
  }

  /** A seal's number alone could be another cluster's, or one that a restore issued again. */
  private void requirePublishedCheckpoint(
      StatementClient client, List<StatementSummary> statements, Checkpoint checkpoint)
      throws IOException {
    Predicate<StatementSummary> isOfSeal = statement -> statement.seal() == checkpoint.sealNumber();
    Optional<StatementSummary> statement =
        (statements.stream().anyMatch(isOfSeal) ? statements : client.listStatements())
            .stream().filter(isOfSeal).findFirst();
    Optional<Checkpoint> published =
        statement.isPresent()
            ? client.findCheckpoint(statement.get().period(), statement.get().revision())
            : Optional.empty();
    if (!published.equals(Optional.of(checkpoint))) {
      throw new IllegalArgumentException(
          "--checkpoint "
              + checkpointFile
              + " holds "
              + checkpoint
              + ", but the cluster publishes "
              + published.map(Checkpoint::toString).orElse("no statement of that seal")
              + ". It is another cluster's, or a restore has replaced that seal; omit it, and compare net_pence with the earlier invoice");
    }
  }

  private static Invoice.Period fetchPeriod(
      StatementClient client, StatementSummary latest, @Nullable StatementSummary previous)
      throws IOException {
    List<RegionTotals> regions = fetchRegions(client, latest);
    return new Invoice.Period(
        latest.settlementDate(),
        regions,
        previous == null
            ? Optional.empty()
            : Optional.of(previous.equals(latest) ? regions : fetchRegions(client, previous)));
  }

  /** A revision that format version 1 stored has no file of totals. */
  private static List<RegionTotals> fetchRegions(StatementClient client, StatementSummary statement)
      throws IOException {
    Optional<byte[]> json =
        client.findPublishedFile(
            SealFiles.getRevisionPath(
                statement.seal(), statement.period(), StoreSettlement.REGION_TOTALS_FILE));
    return json.isPresent()
        ? List.of(CanonicalJson.decodeValue(json.get(), RegionTotals[].class))
        : Statement.parse(client.getStatement(statement.period(), statement.revision()))
            .regions()
            .stream()
            .map(Revision::extractTotals)
            .toList();
  }
}
