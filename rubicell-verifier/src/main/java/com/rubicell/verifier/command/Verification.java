package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.AuditReport;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** One run of the {@code verify} command, with arguments that were checked. */
public record Verification(
    List<Path> inputDirectories,
    Path trustFile,
    List<Digest> pinnedRulesets,
    @Nullable Path checkpointFile,
    LongPredicate isInvoicedPeriod,
    List<Path> receiptsFiles,
    BundleVerifier.Coverage coverage,
    @Nullable Path invoiceFile,
    boolean printsJson,
    int threadCount) {

  /** The JSON of a run that ended at a bundle or an input file. */
  private record EarlyFailure(List<String> failures) {}

  public static int getDefaultThreadCount() {
    return Math.min(16, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Recognizes exactly {@code verify BUNDLE --trust KEY_FILE} with existing paths. Loading the
   * command-line library takes a quarter of a full period's verification.
   */
  public static Optional<Verification> matchArguments(List<String> arguments) {
    boolean hasSeparateValue = arguments.size() == 4 && arguments.get(2).equals("--trust");
    boolean hasJoinedValue = arguments.size() == 3 && arguments.get(2).startsWith("--trust=");
    if (!(hasSeparateValue || hasJoinedValue) || !arguments.get(0).equals("verify")) {
      return Optional.empty();
    }
    Path directory = Path.of(arguments.get(1));
    Path trustFile =
        Path.of(arguments.getLast().substring(hasJoinedValue ? "--trust=".length() : 0));
    return Files.isDirectory(directory) && Files.isRegularFile(trustFile)
        ? Optional.of(
            new Verification(
                List.of(directory),
                trustFile,
                List.of(),
                null,
                _ -> true,
                List.of(),
                new BundleVerifier.Coverage(true, false),
                null,
                false,
                getDefaultThreadCount()))
        : Optional.empty();
  }

  /** Prints the results and returns the exit status. */
  public int verifyBundles(PrintWriter output, PrintWriter errorOutput) throws IOException {
    List<Path> bundles = BundleDirectories.listBundles(inputDirectories);
    AuditReport report;
    try {
      report = createReport(bundles, printsJson ? new PrintWriter(Writer.nullWriter()) : output);
    } catch (VerificationException e) {
      errorOutput.println("FAILED " + e.getMessage());
      if (printsJson) {
        printJson(output, new EarlyFailure(List.of(String.valueOf(e.getMessage()))));
      }
      return 1;
    }
    if (printsJson) {
      printJson(output, report);
    } else {
      printSummary(output, bundles.size(), report);
    }
    for (String failure : report.failures()) {
      errorOutput.println("FAILED: " + failure);
    }
    if (invoiceFile != null && report.failures().isEmpty()) {
      var csv = new StringWriter();
      InvoiceFormat.CSV.printInvoice(report.invoice(), new PrintWriter(csv));
      Files.writeString(invoiceFile, csv.toString());
    }
    return report.failures().isEmpty() ? 0 : 1;
  }

  private AuditReport createReport(List<Path> bundles, PrintWriter output) {
    BundleVerifier verifier = createVerifier();
    // Result lines wait for the end of the progress bar, which redraws its own line.
    var pendingLines = new ArrayList<String>();
    try (ProgressBar progress = createProgressBar(bundles.size())) {
      for (Path directory : bundles) {
        String line;
        try {
          line = formatResult(verifier.verifyBundle(directory));
        } catch (VerificationException | AttestationException e) {
          throw new VerificationException(directory.toString(), String.valueOf(e.getMessage()), e);
        }
        if (progress == null) {
          output.println(line);
        } else {
          pendingLines.add(line);
          progress.step();
        }
      }
    } finally {
      pendingLines.forEach(output::println);
    }
    return verifier.createReport(isInvoicedPeriod);
  }

  private BundleVerifier createVerifier() {
    // Loading the signature library and checking the receipts overlap the first replay.
    Supplier<TrustVerifier> trustVerifier =
        new WorkerPool(threadCount)
            .startTask(
                () ->
                    new TrustVerifier(
                        TrustInputs.readTrustFile(trustFile),
                        Optional.ofNullable(checkpointFile)
                            .map(file -> TrustInputs.parseFile(file, text -> text)),
                        receiptsFiles.stream()
                            .flatMap(file -> TrustInputs.readReceipts(file).stream())
                            .toList()));
    return new BundleVerifier(trustVerifier, pinnedRulesets, threadCount, coverage);
  }

  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again without a terminal.
  private static @Nullable ProgressBar createProgressBar(int bundleCount) {
    Console console = bundleCount > 1 ? System.console() : null;
    return console != null && console.isTerminal()
        ? new ProgressBar("Verifying", bundleCount)
        : null;
  }

  public static String formatResult(ReplayedBundle bundle) {
    Statement statement = bundle.statement();
    return String.format(
        Locale.ROOT,
        "OK period %s (%s number %s) revision %s: net %s, %s of %s readings, sha256 %s%s",
        statement.period(),
        statement.settlementDate(),
        statement.settlementPeriod(),
        statement.revision(),
        Money.formatPence(statement.netPence()),
        statement.readings().counted(),
        statement.readings().expected(),
        bundle.claims().getLast().statementDigest(),
        formatMeterCorrections(bundle));
  }

  private static String formatMeterCorrections(ReplayedBundle bundle) {
    var text = new StringBuilder();
    for (MeterCorrection entry : bundle.inputs().meterCorrections().getEntries()) {
      text.append(", meter correction ").append(entry.proposal().correctionId());
      text.append(' ').append(entry.proposal().computeDigest());
    }
    return text.toString();
  }

  private static void printJson(PrintWriter output, Object report) {
    output.println(new String(CanonicalJson.encodeValue(report), StandardCharsets.UTF_8));
  }

  private void printSummary(PrintWriter output, int bundleCount, AuditReport report) {
    var printer = new ReportPrinter(output, report);
    if (bundleCount > 1 && report.failures().isEmpty()) {
      printer.printTotals(bundleCount);
    }
    if (checkpointFile != null && report.failures().isEmpty()) {
      output.println("The stored checkpoint is consistent with the bundles.");
    }
    printer.printLimits();
    printer.printReceipts();
  }
}
