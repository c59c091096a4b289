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
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * The {@code verify} command. It is in this module so that auditors can run it without the rest.
 */
@Command(
    name = "verify",
    description = "Reproduces statements from their bundles, offline, and checks their signatures.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {"0:identical", "1:a statement differs, or a file was altered", "2:bad usage"})
@SuppressWarnings("NullAway.Init")
public class VerifyBundlesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "BUNDLE",
      description = "A bundle, or a directory of bundles.")
  private List<Path> inputDirectories;

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile;

  @Option(
      names = "--ruleset",
      paramLabel = "SHA256",
      description = "Accept only the ruleset with this digest. Repeatable.")
  private List<String> rulesetDigests = new ArrayList<>();

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "A stored checkpoint.txt whose history the bundles must share.")
  private @Nullable Path checkpointFile;

  @Option(
      names = "--receipts",
      paramLabel = "FILE",
      description = "The operator's receipts as JSON. Each must match the journal.")
  private @Nullable Path receiptsFile;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: the number of cores, at most 16.")
  private int threadCount = getDefaultThreadCount();

  static int getDefaultThreadCount() {
    return Math.min(16, Runtime.getRuntime().availableProcessors());
  }

  @Override
  public Integer call() throws IOException {
    List<Path> bundles = listBundles();
    PrintWriter output = spec.commandLine().getOut();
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
      spec.commandLine().getErr().println(failurePrefix + e.getMessage());
      return 1;
    }
  }

  private BundleVerifier createVerifier() {
    for (Path file : new Path[] {trustFile, checkpointFile, receiptsFile}) {
      if (file != null && !Files.isRegularFile(file)) {
        throw new ParameterException(spec.commandLine(), file + " is not a file");
      }
    }
    if (threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads must be at least 1, but was " + threadCount);
    }
    List<Digest> pinnedRulesets;
    try {
      pinnedRulesets = rulesetDigests.stream().map(Digest::parseHex).toList();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--ruleset: " + e.getMessage(), e);
    }
    var trustVerifier =
        new TrustVerifier(
            TrustInputs.readTrustFile(trustFile),
            Optional.ofNullable(checkpointFile)
                .map(file -> TrustInputs.parseFile(file, text -> text)),
            receiptsFile == null ? List.of() : TrustInputs.readReceipts(receiptsFile));
    return new BundleVerifier(trustVerifier, pinnedRulesets, threadCount);
  }

  private List<Path> listBundles() throws IOException {
    var bundles = new ArrayList<Path>();
    for (Path directory : inputDirectories) {
      if (!Files.isDirectory(directory)) {
        throw new ParameterException(spec.commandLine(), directory + " is not a directory");
      }
      try (Stream<Path> children = Files.list(directory)) {
        List<Path> childBundles = children.filter(VerifyBundlesCommand::isBundle).sorted().toList();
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
