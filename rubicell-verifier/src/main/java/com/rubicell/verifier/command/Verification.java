package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.BundleVerifier.VerifiedPeriod;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** One run of the {@code verify} command, with arguments that were checked. */
public record Verification(
    List<Path> inputDirectories,
    Path trustFile,
    List<Digest> pinnedRulesets,
    @Nullable Path checkpointFile,
    @Nullable Path receiptsFile,
    int threadCount) {
  static int getDefaultThreadCount() {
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
                List.of(directory), trustFile, List.of(), null, null, getDefaultThreadCount()))
        : Optional.empty();
  }

  /** Prints the results and returns the exit status. */
  public int verifyBundles(PrintWriter output, PrintWriter errorOutput) throws IOException {
    List<Path> bundles = listBundles();

    // Result lines wait for the end of the progress bar, which redraws its own line.
    var pendingLines = new ArrayList<String>();
    String failurePrefix = "FAILED: ";
    try {
      BundleVerifier verifier = createVerifier();
      try (ProgressBar progress = createProgressBar(bundles.size())) {
        for (Path directory : bundles) {
          failurePrefix = "FAILED " + directory + ": ";
          String line = formatResult(verifier.verifyBundle(directory));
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
      failurePrefix = "FAILED: ";
      printSummary(output, bundles.size(), verifier.finish());
      return 0;
    } catch (VerificationException | AttestationException e) {
      errorOutput.println(failurePrefix + e.getMessage());
      return 1;
    }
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
                        receiptsFile == null ? List.of() : TrustInputs.readReceipts(receiptsFile)));
    return new BundleVerifier(trustVerifier, pinnedRulesets, threadCount);
  }

  private List<Path> listBundles() throws IOException {
    var bundles = new ArrayList<Path>();
    for (Path directory : inputDirectories) {
      try (Stream<Path> children = Files.list(directory)) {
        List<Path> childBundles = children.filter(Verification::isBundle).sorted().toList();
        bundles.addAll(
            isBundle(directory) || childBundles.isEmpty() ? List.of(directory) : childBundles);
      }
    }
    return bundles;
  }

  /** An incomplete bundle counts, so that it fails and is not skipped. */
  private static boolean isBundle(Path directory) {
    return String.valueOf(directory.getFileName()).matches("[0-9]+-r[0-9]+")
        || Files.exists(directory.resolve(Statement.FILE_NAME))
        || Files.exists(directory.resolve(SealFiles.DIRECTORY));
  }

  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again without a terminal.
  private static @Nullable ProgressBar createProgressBar(int bundleCount) {
    Console console = bundleCount > 1 ? System.console() : null;
    return console != null && console.isTerminal()
        ? new ProgressBar("Verifying", bundleCount)
        : null;
  }

  private static String formatResult(ReplayedBundle bundle) {
    Statement statement = bundle.statement();
    return String.format(
        Locale.ROOT,
        "OK period %s (%s number %s) revision %s: net %s, %s of %s readings, sha256 %s",
        statement.period(),
        statement.settlementDate(),
        statement.settlementPeriod(),
        statement.revision(),
        Money.formatPence(statement.netPence()),
        statement.readings().counted(),
        statement.readings().expected(),
        bundle.claims().getLast().statementDigest());
  }

  private void printSummary(PrintWriter output, int bundleCount, BundleVerifier.Summary summary) {
    List<VerifiedPeriod> periods = summary.periods();
    if (bundleCount > 1) {
      output.printf(
          "Verified %s statements of %s periods. Latest revisions: net %s, %s of %s readings.%n",
          bundleCount,
          periods.size(),
          Money.formatPence(
              periods.stream().mapToLong(VerifiedPeriod::netPence).reduce(0, Math::addExact)),
          periods.stream().mapToLong(period -> period.readings().counted()).sum(),
          periods.stream().mapToLong(period -> period.readings().expected()).sum());
    }
    long spanLength =
        periods.getLast().claims().getLast().period()
            - periods.getFirst().claims().getLast().period()
            + 1;
    if (spanLength > periods.size()) {
      output.printf(
          "Periods within the span that have no bundle: %s.%n", spanLength - periods.size());
    }
    if (checkpointFile != null) {
      output.println("The stored checkpoint is consistent with the bundles.");
    }
    if (receiptsFile != null) {
      output.printf(
          "Receipts: %s found in the journal, %s outside the verified ranges.%n",
          summary.receipts().verifiedCount(), summary.receipts().uncoveredCount());
    }
  }
}
