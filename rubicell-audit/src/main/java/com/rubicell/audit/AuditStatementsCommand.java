package com.rubicell.audit;

import static java.util.function.Predicate.not;

import com.rubicell.attestation.AttestationException;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code audit} command. Each distribution adds its options for reaching the api nodes. */
@Command(
    description = "Download and verify every statement that an earlier run has not verified.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:no alarm",
      "1:an alarm is open",
      "2:bad usage",
      "3:incomplete; run it again"
    })
public abstract class AuditStatementsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the audit's checkpoint, progress and metrics.")
  private Path stateDirectory = Path.of("");

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile = Path.of("");

  @Option(names = "--follow", description = "Keep verifying new statements until a bundle fails.")
  private boolean followsStatements;

  @Option(
      names = "--from",
      paramLabel = "PERIOD",
      description =
          "Where a new --state starts: an index, a time or a date (default: the first period).")
  private String from = "0";

  @Option(
      names = "--ruleset",
      paramLabel = "SHA256",
      description = "Accept only the ruleset with this digest. Repeatable.")
  private List<String> rulesetDigests = new ArrayList<>();

  @Option(
      names = "--receipts",
      paramLabel = "FILE",
      description = "A file to which the operator appends its receipts. Repeatable.")
  private List<Path> receiptsFiles = new ArrayList<>();

  @Mixin private ExchangeOptions exchangeOptions = new ExchangeOptions();

  @Option(
      names = "--accept-entry",
      paramLabel = "INDEX",
      split = ",",
      description = "Entries that are known to have no receipt.")
  private List<Long> acceptedEntries = new ArrayList<>();

  @Option(
      names = "--accept-baseline",
      paramLabel = "PERIOD",
      split = ",",
      description = "Period indexes whose baselines raise no alarm.")
  private List<Long> acceptedBaselinePeriods = new ArrayList<>();

  @Option(
      names = "--accept-correction",
      paramLabel = "SHA256",
      split = ",",
      description = "Digests of meter corrections whose approval the operator has confirmed.")
  private List<String> acceptedCorrections = new ArrayList<>();

  @Option(
      names = "--overdue-s",
      paramLabel = "SECONDS",
      description =
          "How long after a period's end its statement is overdue (default: ${DEFAULT-VALUE}).")
  private int overdueSeconds = 900;

  protected abstract ApiClient createApiClient() throws IOException;

  Instant getTime() {
    return Instant.now();
  }

  @Override
  public Integer call() throws InterruptedException {
    Auditor.Settings settings = createSettings();
    try (ApiClient apiClient = createApiClient();
        var directory = new StateDirectory(stateDirectory);
        var exchange = new CheckpointExchange(exchangeOptions, directory, trustFile)) {
      return runAudit(
          new Auditor(settings, directory, spec.commandLine().getOut()),
          exchange,
          apiClient,
          directory);
    } catch (IOException | AttestationException | IllegalArgumentException e) {
      printError(describeError(e));
      return 2;
    }
  }

  private Auditor.Settings createSettings() {
    if (overdueSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--overdue-s must be at least 1, but was " + overdueSeconds);
    }
    return new Auditor.Settings(
        trustFile,
        parseDigests("--ruleset", rulesetDigests),
        receiptsFiles,
        Set.copyOf(acceptedEntries),
        Set.copyOf(acceptedBaselinePeriods),
        Set.copyOf(parseDigests("--accept-correction", acceptedCorrections)),
        from,
        overdueSeconds);
  }

  private List<Digest> parseDigests(String optionName, List<String> texts) {
    try {
      return texts.stream().map(Digest::parseHex).toList();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), optionName + ": " + e.getMessage(), e);
    }
  }

  private int runAudit(
      Auditor auditor, CheckpointExchange exchange, ApiClient apiClient, StateDirectory directory)
      throws IOException, InterruptedException {
    Set<Alarm> previousAlarms = Set.of();
    List<String> previousErrors = List.of();
    while (true) {
      // A statement that is published during a long verification is not in its listing.
      Instant listingTime = getTime();
      var client = new StatementClient(apiClient);
      var errors = new ArrayList<String>();
      // After an outage or a partly written receipts file that lasts, a statement becomes overdue.
      runStep(() -> auditor.auditNewStatements(client), errors);
      exchange.listSteps(client).forEach(step -> runStep(step, errors));
      errors.stream().filter(not(previousErrors::contains)).forEach(this::printError);
      var alarms = new LinkedHashSet<>(auditor.listAlarms(listingTime));
      alarms.addAll(exchange.listAlarms(listingTime.minusSeconds(overdueSeconds)));
      printAlarms("RESOLVED", previousAlarms, alarms);
      printAlarms("ALARM", alarms, previousAlarms);
      directory.writeMetrics(alarms, getTime());
      if (!followsStatements || auditor.hasFailedBundle() || System.out.checkError()) {
        return !alarms.isEmpty() ? 1 : errors.isEmpty() ? 0 : 3;
      }
      previousAlarms = alarms;
      previousErrors = errors;
      Thread.sleep(auditor.getPollInterval());
    }
  }

  /** A step that fails hides no other step's alarm. */
  private static void runStep(CheckpointExchange.Step step, List<String> errors) {
    try {
      step.run();
    } catch (IOException | AttestationException | IllegalArgumentException e) {
      errors.add(describeError(e));
    }
  }

  private void printAlarms(String label, Set<Alarm> alarms, Set<Alarm> excludedAlarms) {
    PrintWriter output = spec.commandLine().getOut();
    alarms.stream()
        .filter(alarm -> !excludedAlarms.contains(alarm))
        .forEach(alarm -> output.println(label + " " + alarm));
  }

  private void printError(String message) {
    spec.commandLine().getErr().println(spec.qualifiedName() + ": " + message);
  }

  /** The message of a {@link FileSystemException} may be only a path. */
  private static String describeError(Exception error) {
    return error instanceof FileSystemException || error.getMessage() == null
        ? error.toString()
        : error.getMessage();
  }
}
