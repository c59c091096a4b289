package com.rubicell.verifier.payout;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.CanonicalJson;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The files of one run of {@code payout}. */
public record PayoutDirectory(Path root) {
  private static final String SUMMARY_FILE = "payout.json";
  private static final String PAYMENTS_FILE = "payout.csv";
  private static final String ACCOUNT_FILE = "account.csv";
  private static final List<String> PAYMENT_COLUMNS =
      List.of("household_id", "total_pence", "previous_pence", "due_pence");

  /** The content of {@code payout.json}. */
  public record Summary(
      String rule,
      String clusterId,
      int aggregatorShareBp,
      List<PaidRevision> revisions,
      long netPence,
      long householdsPence,
      long unassignedPence,
      long aggregatorPence,
      long duePence,
      Digest payoutCsvSha256) {}

  /** A revision that was divided. */
  public record PaidRevision(long period, int revision, Digest sha256) {}

  public boolean hasPayout() {
    return Files.exists(root.resolve(SUMMARY_FILE));
  }

  /** Returns the totals of this earlier run, if {@code payout} covers all that it divided. */
  public Map<String, Long> readTotals(Payout payout) throws IOException {
    Path summaryFile = root.resolve(SUMMARY_FILE);
    Summary summary;
    try {
      summary = CanonicalJson.decodeValue(Files.readAllBytes(summaryFile), Summary.class);
      checkContinuation(summary, payout);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(summaryFile + ": " + e.getMessage(), e);
    }
    Path paymentsFile = root.resolve(PAYMENTS_FILE);
    byte[] csv = CsvReader.readBytes(paymentsFile);
    if (!Digest.compute(csv).equals(summary.payoutCsvSha256())) {
      throw new IllegalArgumentException(paymentsFile + " has changed since it was written");
    }
    var totals = new HashMap<String, Long>();
    if (!Arrays.equals(csv, formatPayments(Map.of(), Map.of()))) {
      CsvReader.parse(
              paymentsFile.toString(),
              csv,
              PAYMENT_COLUMNS,
              row -> Map.entry(row.getIdentifier("household_id"), row.getLong("total_pence")))
          .forEach(entry -> totals.put(entry.getKey(), entry.getValue()));
    }
    return totals;
  }

  /** Writes the summary last, so a directory that has one is complete. */
  public Summary writePayout(Payout payout, Map<String, Long> previousTotals, boolean hasAccount)
      throws IOException {
    byte[] csv = formatPayments(payout.penceByHousehold(), previousTotals);
    long householdsPence = payout.sumHouseholdPence();
    var summary =
        new Summary(
            payout.rule().toString(),
            payout.claims().getFirst().clusterId(),
            payout.aggregatorShareBp(),
            payout.claims().stream()
                .map(
                    claim ->
                        new PaidRevision(claim.period(), claim.revision(), claim.statementDigest()))
                .toList(),
            payout.netPence(),
            householdsPence,
            payout.unassignedPence(),
            payout.netPence() - householdsPence - payout.unassignedPence(),
            householdsPence - previousTotals.values().stream().reduce(0L, Math::addExact),
            Digest.compute(csv));
    Files.createDirectories(root);
    Files.write(root.resolve(PAYMENTS_FILE), csv);
    if (hasAccount) {
      Files.writeString(root.resolve(ACCOUNT_FILE), formatAccount(payout.account()));
    }
    Files.write(root.resolve(SUMMARY_FILE), CanonicalJson.encodeValue(summary));
    return summary;
  }

  private static void checkContinuation(@Nullable Summary previous, Payout payout) {
    StatementClaim first = payout.claims().getFirst();
    if (previous == null
        || previous.revisions() == null
        || PayoutRule.findById(previous.rule()).isEmpty()
        || !first.clusterId().equals(previous.clusterId())) {
      throw new IllegalArgumentException(
          "it is not a payout of cluster " + first.clusterId() + " by a known rule");
    }
    if (previous.aggregatorShareBp() != payout.aggregatorShareBp()) {
      throw new IllegalArgumentException(
          "its aggregator's share is " + BigDecimal.valueOf(previous.aggregatorShareBp(), 2) + "%");
    }
    for (PaidRevision paid : previous.revisions()) {
      long position = paid.period() - first.period();
      StatementClaim claim =
          position >= 0 && position < payout.claims().size()
              ? payout.claims().get((int) position)
              : null;
      if (claim == null
          || claim.revision() < paid.revision()
          || (claim.revision() == paid.revision()
              && !claim.statementDigest().equals(paid.sha256()))) {
        throw new IllegalArgumentException(
            "it paid revision %s of period %s, and the bundles have neither that nor a later one"
                .formatted(paid.revision(), paid.period()));
      }
    }
  }

  private static byte[] formatPayments(Map<String, Long> totals, Map<String, Long> previousTotals) {
    var householdIds = new TreeSet<>(totals.keySet());
    previousTotals.forEach(
        (householdId, pence) -> {
          if (pence != 0) {
            householdIds.add(householdId);
          }
        });
    var text = new StringBuilder();
    var writer = new CsvWriter(text, PAYMENT_COLUMNS);
    for (String householdId : householdIds) {
      long totalPence = totals.getOrDefault(householdId, 0L);
      long previousPence = previousTotals.getOrDefault(householdId, 0L);
      writer.writeRow(householdId, totalPence, previousPence, totalPence - previousPence);
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String formatAccount(List<Payout.AccountLine> lines) {
    var text = new StringBuilder();
    var writer =
        new CsvWriter(
            text,
            List.of(
                "period_start",
                "revision",
                "battery_id",
                "region_id",
                "region_net_pence",
                "weight_unit",
                "weight",
                "region_weight",
                "pence"));
    for (Payout.AccountLine line : lines) {
      writer.writeRow(
          line.periodStart(),
          line.revision(),
          line.batteryId(),
          line.regionId(),
          line.regionNetPence(),
          line.weightUnit(),
          line.weight(),
          line.regionWeight(),
          line.pence());
    }
    return text.toString();
  }
}
