package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code energy} command. */
@Command(description = "Total each battery's energy over the latest revisions of a span, as CSV.")
public final class EnergyCommand implements Callable<Integer> {
  private static final List<String> COLUMNS =
      List.of(
          "battery_id",
          "region_id",
          "readings_counted",
          "readings_expected",
          "metered_j",
          "uninstructed_j",
          "invalid_reference_j");
  private static final List<String> SUMMED_COLUMNS = COLUMNS.subList(2, COLUMNS.size());

  private record Key(String batteryId, String regionId) {}

  private record Totals(Key key, long[] values) {}

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private StatementSelection selection = new StatementSelection();

  @Option(
      names = "--battery",
      paramLabel = "ID",
      split = ",",
      description = "Only these batteries.")
  private Set<String> batteryIds = new LinkedHashSet<>();

  @Override
  public Integer call() throws IOException {
    Map<Key, long[]> sums = fetchSums();
    var unknownIds = new LinkedHashSet<>(batteryIds);
    sums.keySet().forEach(key -> unknownIds.remove(key.batteryId()));
    if (!unknownIds.isEmpty()) {
      throw new IllegalArgumentException("--battery: no selected statement has " + unknownIds);
    }
    var keys = new ArrayList<>(sums.keySet());
    keys.removeIf(key -> !batteryIds.isEmpty() && !batteryIds.contains(key.batteryId()));
    keys.sort(Comparator.comparing(Key::batteryId).thenComparing(Key::regionId));
    var text = new StringBuilder();
    var writer = new CsvWriter(text, COLUMNS);
    for (Key key : keys) {
      var row = new ArrayList<Object>(List.of(key.batteryId(), key.regionId()));
      Arrays.stream(Objects.requireNonNull(sums.get(key))).forEach(row::add);
      writer.writeRow(row.toArray());
    }
    spec.commandLine().getOut().append(text).flush();
    return 0;
  }

  private Map<Key, long[]> fetchSums() throws IOException {
    var sums = new HashMap<Key, long[]>();
    try (ApiClient apiClient = connection.createApiClient(AccessRole.AUDITOR)) {
      var client = new StatementClient(apiClient);
      var pendingPeriods = new TreeSet<Long>();
      List<ListedStatement> statements =
          selection.selectStatements(
              client, (from, to) -> client.listStatementsUpToSeal(from, to, pendingPeriods));
      StatementClient.requireNoPendingPeriod(pendingPeriods);
      if (statements.isEmpty()) {
        throw new IOException("no statement is published for the selected periods");
      }
      for (ListedStatement listed : statements) {
        if (selection.isSinglePeriod() || !listed.superseded()) {
          byte[] csv =
              client.getBatteryTotals(listed.summary().period(), listed.summary().revision());
          for (Totals totals :
              CsvReader.parse(
                  listed.summary().formatBundleName(), csv, COLUMNS, EnergyCommand::parseRow)) {
            long[] sum = sums.computeIfAbsent(totals.key(), _ -> new long[SUMMED_COLUMNS.size()]);
            Arrays.setAll(sum, column -> Math.addExact(sum[column], totals.values()[column]));
          }
        }
      }
    }
    return sums;
  }

  private static Totals parseRow(CsvRow row) {
    return new Totals(
        new Key(row.getIdentifier("battery_id"), row.getIdentifier("region_id")),
        SUMMED_COLUMNS.stream().map(row::getText).mapToLong(Long::parseLong).toArray());
  }
}
