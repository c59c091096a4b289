package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.settlement.Money;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.payout.Payout;
import com.rubicell.verifier.payout.PayoutDirectory;
import com.rubicell.verifier.payout.PayoutRule;
import com.rubicell.verifier.payout.SignedRevision;
import com.rubicell.verifier.replay.WorkerPool;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code payout} command. It is in this module so that auditors can recompute a payout. */
@Command(
    name = "payout",
    description = "Divides the latest revisions of a span among households, offline.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {"0:written", "1:a bundle is not as it was signed", "2:bad usage"})
public class DividePayoutCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(
      arity = "1..*",
      paramLabel = "BUNDLE",
      description = "A verified bundle, or a directory of them.")
  private List<Path> inputDirectories = List.of();

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile = Path.of("");

  @Option(
      names = "--aggregator-percent",
      required = true,
      paramLabel = "PERCENT",
      description = "The share that the aggregator keeps, from 0 to 100, such as 12.5.")
  private BigDecimal aggregatorPercent = BigDecimal.ZERO;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for payout.csv and payout.json.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--previous",
      paramLabel = "DIR",
      description = "The --output of the span's last run. Only the differences are then due.")
  private @Nullable Path previousDirectory;

  @Option(
      names = "--account",
      paramLabel = "HOUSEHOLD_ID",
      description = "Also write account.csv, with each of this household's shares.")
  private @Nullable String accountHouseholdId;

  @Option(
      names = "--rule",
      paramLabel = "RULE",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private PayoutRule rule = PayoutRule.PRO_RATA_2;

  @Override
  public Integer call() {
    try {
      printSummary(writePayout());
      return 0;
    } catch (VerificationException | AttestationException e) {
      spec.commandLine().getErr().println("FAILED " + e.getMessage());
      return 1;
    } catch (ArithmeticException e) {
      throw new ParameterException(
          spec.commandLine(), "a region's net or a household's total exceeds 92,000,000 GBP", e);
    } catch (NoSuchFileException e) {
      throw new ParameterException(spec.commandLine(), e.getFile() + " does not exist", e);
    } catch (IOException e) {
      throw new ParameterException(spec.commandLine(), e.toString(), e);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }

  private PayoutDirectory.Summary writePayout() throws IOException {
    int aggregatorShareBp = convertPercent();
    var output = new PayoutDirectory(outputDirectory);
    if (output.hasPayout()) {
      throw new IllegalArgumentException(
          "--output " + outputDirectory + " already holds a payout; name a new directory");
    }
    for (Path path : Stream.concat(inputDirectories.stream(), Stream.of(trustFile)).toList()) {
      if (!Files.exists(path)) {
        throw new NoSuchFileException(path.toString());
      }
    }
    var workers = new WorkerPool(Verification.getDefaultThreadCount());
    Payout payout =
        Payout.divideRevisions(
            rule,
            SignedRevision.selectLatest(
                BundleDirectories.listBundles(inputDirectories),
                TrustInputs.readTrustFile(trustFile),
                workers),
            aggregatorShareBp,
            Optional.ofNullable(accountHouseholdId),
            workers);
    return output.writePayout(
        payout,
        previousDirectory == null
            ? Map.of()
            : new PayoutDirectory(previousDirectory).readTotals(payout),
        accountHouseholdId != null);
  }

  private int convertPercent() {
    if (aggregatorPercent.signum() < 0
        || aggregatorPercent.compareTo(BigDecimal.valueOf(100)) > 0
        || aggregatorPercent.stripTrailingZeros().scale() > 2) {
      throw new IllegalArgumentException(
          "--aggregator-percent must be from 0 to 100 with at most two decimals, but was "
              + aggregatorPercent);
    }
    return aggregatorPercent.movePointRight(2).intValueExact();
  }

  private void printSummary(PayoutDirectory.Summary summary) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Divided %s of %s periods: %s to households, %s to the aggregator, and %s unassigned.%n",
        Money.formatPence(summary.netPence()),
        summary.revisions().size(),
        Money.formatPence(summary.householdsPence()),
        Money.formatPence(summary.aggregatorPence()),
        Money.formatPence(summary.unassignedPence()));
    output.printf("Due now: %s, in %s.%n", Money.formatPence(summary.duePence()), outputDirectory);
  }
}
