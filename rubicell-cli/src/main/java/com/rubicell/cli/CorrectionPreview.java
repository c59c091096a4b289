package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.command.Verification;
import com.rubicell.verifier.replay.BundleReplay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;

/** Replays the published revisions of a meter correction's periods with that correction. */
final class CorrectionPreview {
  private CorrectionPreview() {}

  /** Downloads one bundle at a time, and none of a period without an instruction. */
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
            Instant.ofEpochSecond(startSecond).toString(),
            Instant.ofEpochSecond(endSecond - 1).toString())
        .forEach(summary -> latestByPeriod.put(summary.period(), summary));
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    ArrayNode changes = result.putArray("changed_periods");
    long totalPence = 0;
    long publishedEndSecond = 0;
    for (StatementSummary summary : latestByPeriod.values()) {
      long period = summary.period();
      Statement statement = Statement.parse(client.getStatement(period, summary.revision()));
      publishedEndSecond = (period + 1) * statement.periodSeconds();
      if (proposal.findNextPeriod(period, statement.periodSeconds()).orElse(-1) != period) {
        continue;
      }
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

  private static long replayPeriod(
      StatementClient client, StatementSummary summary, MeterCorrectionProposal proposal)
      throws IOException {
    Path directory = Files.createTempDirectory("rubicell-preview");
    try {
      client.exportBundle(summary.period(), summary.revision(), directory);
      var replay = new BundleReplay(directory, Verification.getDefaultThreadCount());
      return replay.previewChangePence(replay.replayStatement(), proposal);
    } catch (VerificationException e) {
      throw new IOException(summary.formatBundleName() + ": " + e.getMessage(), e);
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }
}
