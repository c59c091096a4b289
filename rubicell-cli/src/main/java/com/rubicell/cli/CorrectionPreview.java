package com.rubicell.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.BaselineChange;
import com.rubicell.settlement.statement.Statement.BaselineMeasurement;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.command.Verification;
import com.rubicell.verifier.replay.MeasurementReviser;
import com.rubicell.verifier.replay.ProposalPreview;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;

/** Replays the published revisions that a meter correction can change with that correction. */
final class CorrectionPreview {
  private CorrectionPreview() {}

  /** Downloads the bundle of each instructed period, with those of its measured seconds. */
  static ObjectNode computeChanges(ApiClient apiClient, MeterCorrectionProposal proposal)
      throws IOException {
    var client = new StatementClient(apiClient);
    List<MeterCorrectionProposal.Row> rows = proposal.rows();
    // A mistyped id must not look like a correction without an effect.
    for (String batteryId : rows.stream().map(row -> row.batteryId()).distinct().toList()) {
      client.requireBattery(batteryId);
    }
    long startSecond = rows.stream().mapToLong(row -> row.startSecond()).min().orElseThrow();
    long endSecond = rows.stream().mapToLong(row -> row.endSecond()).max().orElseThrow();
    var latestByPeriod = new TreeMap<Long, StatementSummary>();
    client
        .listStatements(
            Instant.ofEpochSecond(startSecond).toString(), Long.toString(Long.MAX_VALUE))
        .forEach(summary -> latestByPeriod.put(summary.period(), summary));
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    ArrayNode changes = result.putArray("changed_periods");
    long totalPence = 0;
    long publishedEndSecond = 0;
    long affectedEndSecond = endSecond;
    for (StatementSummary summary : latestByPeriod.values()) {
      if (publishedEndSecond >= affectedEndSecond + MeasurementReviser.MAX_UNUSED_SECONDS) {
        break;
      }
      long period = summary.period();
      Statement statement = Statement.parse(client.getStatement(period, summary.revision()));
      publishedEndSecond = (period + 1) * statement.periodSeconds();
      if (proposal.findNextPeriod(period, statement.periodSeconds()).orElse(-1) != period
          && !usesCorrectedSecond(statement, rows)) {
        continue;
      }
      affectedEndSecond = Math.max(affectedEndSecond, publishedEndSecond);
      if (statement.regions().stream().anyMatch(region -> region.assessment() == null)) {
        throw new IllegalArgumentException(
            "the period from %s has %s, which takes no meter correction"
                .formatted(summary.periodStart(), statement.ruleset().version()));
      }
      if (statement.regions().stream().anyMatch(Statement.Region::wasInstructed)) {
        long pence = replayPeriod(client, summary, proposal);
        totalPence += pence;
        if (pence != 0) {
          changes
              .addObject()
              .put("period_start", summary.periodStart())
              .put("change_pence", Long.toString(pence));
        }
      }
    }
    if (publishedEndSecond < endSecond) {
      result.putArray("warnings").add("periods that have no statement yet are not included");
    }
    return result.put("change_pence", Long.toString(totalPence));
  }

  /** Returns whether a measured baseline of {@code statement} has a second of one of the rows. */
  private static boolean usesCorrectedSecond(
      Statement statement, List<MeterCorrectionProposal.Row> rows) {
    var measurements = new ArrayList<BaselineMeasurement>();
    for (Statement.Region region : statement.regions()) {
      Statement.Assessment assessment = region.assessment();
      if (assessment != null && assessment.measuredBaseline() != null) {
        measurements.add(assessment.measuredBaseline());
        for (BaselineChange change :
            requireNonNullElse(assessment.baselineChanges(), List.<BaselineChange>of())) {
          measurements.add(
              new BaselineMeasurement(change.powerW(), change.startS(), change.endS()));
        }
      }
    }
    return measurements.stream()
        .anyMatch(
            item ->
                rows.stream()
                    .anyMatch(
                        row -> row.startSecond() < item.endS() && item.startS() < row.endSecond()));
  }

  private static long replayPeriod(
      StatementClient client, StatementSummary summary, MeterCorrectionProposal proposal)
      throws IOException {
    Path directory = Files.createTempDirectory("rubicell-preview");
    try {
      return ProposalPreview.computeChangePence(
          proposal,
          summary.period(),
          period -> exportLatestRevision(client, period, directory),
          Verification.getDefaultThreadCount());
    } catch (VerificationException e) {
      throw new IOException(summary.formatBundleName() + ": " + e.getMessage(), e);
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  private static Optional<Path> exportLatestRevision(
      StatementClient client, long period, Path parentDirectory) {
    try {
      List<StatementSummary> revisions = client.listStatements(period, period);
      if (revisions.isEmpty()) {
        return Optional.empty();
      }
      Path directory = parentDirectory.resolve(revisions.getLast().formatBundleName());
      client.exportBundle(period, revisions.getLast().revision(), directory);
      return Optional.of(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
