package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.MeterCorrectionCsv;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Corrects the readings of faulty meters. */
@Command(name = "reading", description = "Propose, review and approve meter corrections.")
public final class ReadingCommand {
  private static final String PATH = "/v1/meter-corrections";
  private static final String ID_DESCRIPTION = "The id of a correction.";

  @Command(name = "correct", description = "Propose a correction. An operator must approve it.")
  void proposeCorrection(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Parameters(
              paramLabel = "FILE",
              description = "CSV with battery_id, start_at, end_at, and scale or energy_j.")
          Path file,
      @Option(names = "--id", required = true, paramLabel = "ID", description = "A new id.")
          String correctionId,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = "Why, for the operator and auditors.")
          String reason,
      @Option(names = "--dry-run", description = "Only show how the amounts would change.")
          boolean isDryRun)
      throws IOException {
    byte[] content = CsvReader.readBytes(file);
    MeterCorrectionProposal proposal =
        MeterCorrectionCsv.parseProposal("", correctionId, reason, file.toString(), content);
    CsvReader.findTruncationWarning(content)
        .ifPresent(warning -> System.err.println("warning: " + warning));
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      if (isDryRun) {
        output.print(CorrectionPreview.computeChanges(client, proposal), JsonOption::printFields);
        return;
      }
      String query =
          "?correction_id=" + correctionId + "&reason=" + URLEncoder.encode(reason, UTF_8);
      output.print(
          client.send("POST", PATH + query, "text/csv", content).requireSuccess().parseJson(),
          JsonOption::printFields);
    }
  }

  @Command(name = "list", description = "List the open corrections and the last 100 others.")
  void listCorrections(@Mixin ConnectionOptions connection, @Mixin JsonOption output)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      for (JsonNode correction : client.getJson(PATH).path("corrections")) {
        output.print(
            correction,
            json ->
                System.out.printf(
                    "%-24s %-9s %s%n",
                    json.path("correction_id").asText(),
                    json.path("state").asText(),
                    json.path("reason").asText()));
      }
    }
  }

  @Command(name = "show", description = "Show a correction, its rows and its sha256.")
  void showCorrection(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String correctionId,
      @Option(names = "--preview", description = "Also show how approving it changes the amounts.")
          boolean showsChanges)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      var correction = (ObjectNode) client.getJson(formatPath(correctionId));
      MeterCorrectionProposal proposal = restoreProposal(correction);
      // The api node is the payee's, and the operator approves the digest.
      if (!proposal.computeDigest().toHex().equals(correction.path("sha256").asText())) {
        throw new IOException(
            "the sha256 that the api node gives is not that of the rows it shows");
      }
      if (showsChanges) {
        correction.setAll(CorrectionPreview.computeChanges(client, proposal));
      }
      output.print(correction, JsonOption::printFields);
    }
  }

  @Command(name = "approve", description = "Approve a correction, as the operator.")
  void approveCorrection(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String correctionId,
      @Option(
              names = "--sha256",
              required = true,
              paramLabel = "SHA256",
              description = "The digest that 'reading show' printed.")
          String digest)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.OPERATOR)) {
      output.print(
          client.postJson(
              formatPath(correctionId) + "/approve",
              JsonNodeFactory.instance.objectNode().put("sha256", digest)),
          JsonOption::printFields);
    }
  }

  @Command(name = "reject", description = "Reject or withdraw a pending correction.")
  void rejectCorrection(
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption output,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String correctionId)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      output.print(
          client.postJson(
              formatPath(correctionId) + "/reject", JsonNodeFactory.instance.objectNode()),
          JsonOption::printFields);
    }
  }

  private static String formatPath(String correctionId) {
    Fields.requireIdentifier("ID", correctionId);
    return PATH + "/" + correctionId;
  }

  private static MeterCorrectionProposal restoreProposal(JsonNode correction) {
    return new MeterCorrectionProposal(
        correction.path("proposed_by").asText(),
        correction.path("correction_id").asText(),
        correction.path("reason").asText(),
        correction
            .path("rows")
            .valueStream()
            .map(
                row ->
                    new MeterCorrectionProposal.Row(
                        row.path("battery_id").asText(),
                        Instant.parse(row.path("start_at").asText()).getEpochSecond(),
                        Instant.parse(row.path("end_at").asText()).getEpochSecond(),
                        new BigDecimal(row.path("scale").asText("0"))
                            .multiply(BigDecimal.valueOf(MeterCorrectionProposal.UNIT_SCALE_PPM))
                            .intValueExact(),
                        row.path("energy_j").asInt()))
            .toList());
  }
}
