package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.settlement.Money;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Reads and writes {@code fleet.csv}, {@code instructions.csv} and the optional {@code events.csv}
 * and {@code restrictions.csv}.
 */
public final class WorkloadDirectory {
  private static final String FLEET_FILE = "fleet.csv";
  private static final String INSTRUCTIONS_FILE = "instructions.csv";
  private static final String EVENTS_FILE = "events.csv";
  private static final String RESTRICTIONS_FILE = "restrictions.csv";
  private static final List<String> INSTRUCTION_COLUMNS =
      List.of(
          "offset_ms",
          "instruction_id",
          "region_ids",
          "power_w",
          "duration_s",
          "price_per_mwh",
          "profile",
          "start_delay_ms",
          "cancel");
  private static final Pattern PROFILE =
      Pattern.compile("0=-?\\d{1,12}(\\|\\d{1,8}=-?\\d{1,12}){1,7}");

  private WorkloadDirectory() {}

  public static Workload readWorkload(Path directory) throws IOException {
    List<FleetRow> fleet = FleetCsv.read(directory.resolve(FLEET_FILE));
    if (fleet.isEmpty()) {
      throw new IllegalArgumentException(directory.resolve(FLEET_FILE) + " has no batteries");
    }
    List<ScheduledInstruction> instructions =
        CsvReader.read(
                directory.resolve(INSTRUCTIONS_FILE),
                INSTRUCTION_COLUMNS.subList(0, 6),
                WorkloadDirectory::parseInstruction)
            .stream()
            .sorted(Comparator.comparingLong(ScheduledInstruction::offsetMillis))
            .toList();
    Path restrictionsFile = directory.resolve(RESTRICTIONS_FILE);
    var workload =
        new Workload(
            fleet,
            instructions,
            List.of(),
            Files.exists(restrictionsFile)
                ? ScheduledRestriction.readFile(restrictionsFile)
                : List.of());
    Path eventsFile = directory.resolve(EVENTS_FILE);
    return Files.exists(eventsFile)
        ? workload.addEvents(EventsCsv.readEvents(eventsFile, workload.listRegionIds()))
        : workload;
  }

  public static void writeWorkload(Workload workload, Path directory) throws IOException {
    Files.createDirectories(directory);
    try (Writer fleet = Files.newBufferedWriter(directory.resolve(FLEET_FILE));
        Writer instructions = Files.newBufferedWriter(directory.resolve(INSTRUCTIONS_FILE));
        Writer events = Files.newBufferedWriter(directory.resolve(EVENTS_FILE));
        Writer restrictions = Files.newBufferedWriter(directory.resolve(RESTRICTIONS_FILE))) {
      ScheduledRestriction.writeRows(workload.restrictions(), restrictions);
      FleetCsv.write(workload.fleet(), fleet);
      EventsCsv.writeEvents(workload.events(), events);
      CsvWriter writer = new CsvWriter(instructions, INSTRUCTION_COLUMNS);
      for (ScheduledInstruction row : workload.instructions()) {
        writer.writeRow(
            row.offsetMillis(),
            row.instructionId(),
            formatRegionIds(row.regionIds()),
            row.powerWatts(),
            row.durationSeconds(),
            row.pricePerMegawattHour(),
            row.profile().stream()
                .map(point -> point.offsetMillis() + "=" + point.powerWatts())
                .collect(Collectors.joining("|")),
            row.startDelayMillis(),
            row.cancelledId());
      }
    }
  }

  static List<String> parseRegionIds(CsvRow row, String column) {
    if (row.getText(column).equals("*")) {
      return List.of();
    }
    List<String> regionIds =
        Arrays.stream(row.getText(column).split("\\|", -1)).map(String::strip).distinct().toList();
    if (!regionIds.stream().allMatch(Fields::isIdentifier)) {
      throw row.createError(column, "must be * or region ids joined with |");
    }
    return regionIds;
  }

  static String formatRegionIds(List<String> regionIds) {
    return regionIds.isEmpty() ? "*" : String.join("|", regionIds);
  }

  private static List<Point> parseProfile(CsvRow row) {
    if (!row.hasValue("profile")) {
      return List.of();
    }
    if (!PROFILE.matcher(row.getText("profile")).matches()) {
      throw row.createError(
          "profile", "must be 2 to 8 offset_ms=power_w pairs joined with |, from offset 0");
    }
    return Arrays.stream(row.getText("profile").split("\\|", -1))
        .map(pair -> pair.split("=", -1))
        .map(parts -> new Point(Integer.parseInt(parts[0]), Long.parseLong(parts[1])))
        .toList();
  }

  private static ScheduledInstruction parseInstruction(CsvRow row) {

    int offsetMillis = row.getInt("offset_ms", -DayAheadSchedule.LEAD_MILLIS, Integer.MAX_VALUE);
    if (row.hasValue("cancel")) {
      return ScheduledInstruction.createCancellation(
          offsetMillis, row.getIdentifier("instruction_id"), row.getIdentifier("cancel"));
    }
    var instruction =
        new ScheduledInstruction(
            offsetMillis,
            row.getIdentifier("instruction_id"),
            parseRegionIds(row, "region_ids"),
            row.getLong("power_w"),
            row.getInt("duration_s", 1, InstructionRequest.MAX_DURATION_MILLIS / 1_000),
            BigDecimal.valueOf(
                row.getScaledDecimal("price_per_mwh", Money.PRICE_SCALE), Money.PRICE_SCALE),
            parseProfile(row),
            row.hasValue("start_delay_ms")
                ? row.getInt("start_delay_ms", 0, Integer.MAX_VALUE)
                : 0);
    instruction.createRequest(0); // Throws if a limit of the API is exceeded.
    return instruction;
  }
}
