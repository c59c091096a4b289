package com.rubicell.simulator.workload;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Reads and writes {@code fleet.csv}, {@code instructions.csv} and the optional {@code events.csv}.
 */
public final class WorkloadDirectory {
  private static final String FLEET_FILE = "fleet.csv";
  private static final String INSTRUCTIONS_FILE = "instructions.csv";
  private static final String EVENTS_FILE = "events.csv";
  private static final List<String> INSTRUCTION_COLUMNS =
      List.of(
          "offset_ms",
          "instruction_id",
          "region_ids",
          "power_w",
          "duration_s",
          "price_per_mwh",
          "ramp_s",
          "start_delay_ms");
  private static final int PRICE_SCALE = 5;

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
    Workload workload = new Workload(fleet, instructions, List.of());
    Path eventsFile = directory.resolve(EVENTS_FILE);
    return Files.exists(eventsFile)
        ? workload.addEvents(EventsCsv.readEvents(eventsFile, workload.listRegionIds()))
        : workload;
  }

  public static void writeWorkload(Workload workload, Path directory) throws IOException {
    Files.createDirectories(directory);
    try (Writer fleet = Files.newBufferedWriter(directory.resolve(FLEET_FILE));
        Writer instructions = Files.newBufferedWriter(directory.resolve(INSTRUCTIONS_FILE));
        Writer events = Files.newBufferedWriter(directory.resolve(EVENTS_FILE))) {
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
            row.rampSeconds(),
            row.startDelayMillis());
      }
    }
  }

  static List<String> parseRegionIds(CsvRow row, String column) {
    if (row.getText(column).equals("*")) {
      return List.of();
    }
    List<String> regionIds =
        Arrays.stream(row.getText(column).split("\\|", -1)).map(String::strip).distinct().toList();
    if (!regionIds.stream().allMatch(CsvRow::isIdentifier)) {
      throw row.createError(column, "must be * or region ids joined with |");
    }
    return regionIds;
  }

  static String formatRegionIds(List<String> regionIds) {
    return regionIds.isEmpty() ? "*" : String.join("|", regionIds);
  }

  private static ScheduledInstruction parseInstruction(CsvRow row) {
    int durationSeconds = row.getInt("duration_s", 1, Integer.MAX_VALUE);
    return new ScheduledInstruction(
        row.getInt("offset_ms", 0, Integer.MAX_VALUE),
        row.getIdentifier("instruction_id"),
        parseRegionIds(row, "region_ids"),
        row.getLong("power_w"),
        durationSeconds,
        BigDecimal.valueOf(row.getScaledDecimal("price_per_mwh", PRICE_SCALE), PRICE_SCALE),
        row.hasValue("ramp_s") ? row.getInt("ramp_s", 0, (durationSeconds - 1) / 2) : 0,
        row.hasValue("start_delay_ms") ? row.getInt("start_delay_ms", 0, Integer.MAX_VALUE) : 0);
  }
}
