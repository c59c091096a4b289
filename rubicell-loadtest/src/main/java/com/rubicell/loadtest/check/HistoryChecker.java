package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.history.OperatorHistory.ObservedStatement;
import com.rubicell.loadtest.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks one run against the promises P1 to P5 and computes its figures. All inputs are what
 * clients sent or received; no server counter or log is used.
 */
public final class HistoryChecker {
  private final Workload workload;
  private final Path historyDirectory;
  private final CheckOptions options;
  private final OperatorHistory operator;
  private final Violations violations = new Violations();
  private final ObjectNode report = JsonNodeFactory.instance.objectNode();
  private final ReadingCheck readingCheck;

  /** Reads the operator's and batteries' histories from {@code historyDirectory}. */
  public HistoryChecker(Workload workload, Path historyDirectory, CheckOptions options)
      throws IOException {
    this.workload = workload;
    this.historyDirectory = historyDirectory;
    this.options = options;
    operator = OperatorHistory.read(historyDirectory);
    report.setAll(
        summarizeAnswers(
            operator.instructions().stream().filter(InstructionRecord::isMeasured).toList()));
    readingCheck =
        new ReadingCheck(
            workload, operator.startNanos(), options.settings().periodSeconds(), violations);
    readingCheck.readHistories(historyDirectory, report);
  }

  /** Returns the latencies and outcome counts of {@code records}. */
  public static ObjectNode summarizeAnswers(List<InstructionRecord> records) {
    ObjectNode summary = JsonNodeFactory.instance.objectNode();
    ObjectNode counts = summary.putObject("instructions").put("submitted", records.size());
    for (Status status : Status.values()) {
      counts.put(
          status.name().toLowerCase(Locale.ROOT),
          records.stream().filter(record -> record.answer().status() == status).count());
    }
    ObjectNode refusals = summary.putObject("refusals");
    Latencies answers = new Latencies();
    Latencies commits = new Latencies();
    for (InstructionRecord record : records) {
      long nanos = record.answeredNanos() - record.scheduledNanos();
      answers.recordNanos(nanos);
      if (record.isAccepted()) {
        commits.recordNanos(nanos - record.answer().barrierWaitMicros() * 1_000);
      } else if (record.answer().status() == Status.REFUSED) {
        refusals.put(
            record.answer().reason(), refusals.path(record.answer().reason()).asLong() + 1);
      }
    }
    summary.set("ack_ms", answers.toJson());
    summary.set("commit_ms", commits.toJson());
    summary.set("ack_stages", AcknowledgementStages.summarizeStages(records));
    return summary;
  }

  public OperatorHistory getOperatorHistory() {
    return operator;
  }

  /** Returns the Unix second in which a battery last received a setpoint or an acknowledgement. */
  public long getLastEventSecond() {
    return readingCheck.getLastEventSecond();
  }

  /** Returns, by period, the number of readings that its latest revision must count. */
  public Map<Long, Long> countAcknowledgedReadings() {
    return readingCheck.countAcknowledgedByPeriod();
  }

  /**
   * Runs all checks, once, and returns the report.
   *
   * @param finalAnswers the result of looking up each instruction id after the run
   */
  public ObjectNode checkRun(
      PublishedJournal journal,
      List<PublishedStatement> statements,
      Map<String, Answer> finalAnswers)
      throws IOException {
    new InstructionCheck(journal, workload.listRegionIds(), violations)
        .checkAnswers(operator.instructions(), finalAnswers);
    var spans = new AcknowledgedSpans(operator.instructions(), journal);
    spans.checkSpans(journal, finalAnswers, violations);
    long endNanos = operator.startNanos() + workload.computeEndMillis() * 1_000_000;
    new SetpointCheck(
            workload.fleet(), operator.instructions(), journal, spans, options, violations)
        .checkHistories(historyDirectory, endNanos, report);
    if (!workload.restrictions().isEmpty()) {
      new RestrictionCheck(workload, options.settings().deliveryWindowMillis(), violations)
          .checkHistories(historyDirectory, operator.startNanos(), endNanos, report);
    }
    new DeliveryMeasurement(
            workload, operator.instructions(), journal, options.hasLinkDelay(), endNanos)
        .addFigures(historyDirectory, report);
    new TrackingMeasurement(workload, operator.startNanos())
        .addFigures(historyDirectory, operator.instructions(), journal, report);
    report
        .putObject("readings")
        .put(
            "acknowledged",
            countAcknowledgedReadings().values().stream().mapToLong(Long::longValue).sum())
        .put("counted", readingCheck.checkStatements(checkRevisions(statements), journal));
    report
        .putObject("statements")
        .put("published", statements.size())
        .put(
            "corrections",
            statements.stream().filter(statement -> statement.revision() > 0).count())
        .put(
            "verified",
            statements.stream()
                .filter(statement -> statement.verificationError().isEmpty())
                .count());
    report.put(
        "ruleset_count",
        statements.stream().map(PublishedStatement::rulesetDigest).distinct().count());
    report.put("violations", violations.getTotalCount());
    ObjectNode countsByKind = report.putObject("violations_by_kind");
    violations.getCounts().forEach((kind, count) -> countsByKind.put(kind.name(), count));
    violations.getExamples().forEach(report.putArray("violation_examples")::add);
    return report;
  }

  /**
   * Checks that revisions are immutable, chained and reproducible. Returns the latest of each
   * period.
   */
  private List<PublishedStatement> checkRevisions(List<PublishedStatement> statements) {
    Set<ObservedStatement> unmatched = new HashSet<>(operator.statements());
    Map<Long, PublishedStatement> latestByPeriod = new TreeMap<>();
    for (PublishedStatement statement :
        statements.stream()
            .sorted(Comparator.comparingInt(PublishedStatement::revision))
            .toList()) {
      unmatched.remove(
          new ObservedStatement(statement.period(), statement.revision(), statement.digest()));
      statement
          .verificationError()
          .ifPresent(
              error -> violations.add(Kind.P4_NOT_REPRODUCED, statement.getLabel() + ": " + error));
      PublishedStatement previous = latestByPeriod.put(statement.period(), statement);
      if (statement.revision() != (previous == null ? 0 : previous.revision() + 1)
          || !statement.previousDigest().equals(previous == null ? "" : previous.digest())) {
        violations.add(Kind.P3_REVISION_CHAIN, statement + " does not follow " + previous);
      }
      if (previous != null && !previous.rulesetDigest().equals(statement.rulesetDigest())) {
        violations.add(
            Kind.P4_RULESET_CHANGED,
            statement.getLabel() + " has another ruleset than " + previous.getLabel());
      }
    }
    unmatched.forEach(
        observed ->
            violations.add(
                Kind.P3_STATEMENT_ALTERED,
                observed + " was served during the run, but not after it"));
    return List.copyOf(latestByPeriod.values());
  }
}
