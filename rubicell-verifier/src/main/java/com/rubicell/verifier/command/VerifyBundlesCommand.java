package com.rubicell.verifier.command;

import com.rubicell.protocol.Digest;
import com.rubicell.verifier.BundleVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
    exitCodeList = {"0:identical", "1:something differs, is missing or was altered", "2:bad usage"})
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

  @Mixin private InvoicedPeriodsOption invoicedPeriods = new InvoicedPeriodsOption();

  @Option(
      names = "--receipts",
      paramLabel = "FILE",
      description =
          "The operator's receipts as JSON. Each must match the journal, and each instruction must have one. Repeatable.")
  private List<Path> receiptsFiles = new ArrayList<>();

  @Option(
      names = "--partial-receipts",
      description = "List instructions without a receipt, but do not fail for them.")
  private boolean hasPartialReceipts;

  @Option(
      names = "--sample",
      description = "The bundles are selected periods, and not a whole span.")
  private boolean isSample;

  @Option(
      names = "--invoice",
      paramLabel = "CSV_FILE",
      description = "Write the totals by day and region, with the adjustments since --checkpoint.")
  private @Nullable Path invoiceFile;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean printsJson;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: the number of cores, at most 16.")
  private int threadCount = Verification.getDefaultThreadCount();

  @Override
  public Integer call() throws IOException {
    for (Path directory : inputDirectories) {
      if (!Files.isDirectory(directory)) {
        throw new ParameterException(
            spec.commandLine(), directory + " is not a directory; unpack a zip file first");
      }
    }
    for (Path file :
        Stream.concat(Stream.of(trustFile, checkpointFile), receiptsFiles.stream()).toList()) {
      if (file != null && !Files.isRegularFile(file)) {
        throw new ParameterException(spec.commandLine(), file + " is not a file");
      }
    }
    if (invoiceFile != null
        && (Files.isDirectory(invoiceFile)
            || !Files.isWritable(invoiceFile.toAbsolutePath().resolveSibling(".")))) {
      throw new ParameterException(
          spec.commandLine(), "--invoice " + invoiceFile + " cannot be written");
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
    return new Verification(
            inputDirectories,
            trustFile,
            pinnedRulesets,
            checkpointFile,
            invoicedPeriods.parsePeriods(
                spec.commandLine(), checkpointFile != null, invoiceFile != null),
            receiptsFiles,
            new BundleVerifier.Coverage(!isSample, !receiptsFiles.isEmpty() && !hasPartialReceipts),
            invoiceFile,
            printsJson,
            threadCount)
        .verifyBundles(spec.commandLine().getOut(), spec.commandLine().getErr());
  }
}
