package com.rubicell.cli;

import com.rubicell.loadtest.workload.DayAheadSchedule;
import com.rubicell.loadtest.workload.EventsCsv;
import com.rubicell.loadtest.workload.GeneratorOptions;
import com.rubicell.loadtest.workload.NamedWorkload;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select or generate a workload. */
final class WorkloadOptions {
  @Option(
      names = "--workload",
      required = true,
      paramLabel = "NAME|DIR",
      description =
          "stress, emergency, tracking, evening, leader-pause, reconnect-storm, ruleset-change, profiles, random-faults, soak, or a workload directory.")
  private String name = "";

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies a named workload's 180,000 batteries and its power (default: 1).")
  private double scale = 1;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description =
          "The regions of a named workload, at most one for 50 batteries (default: 40; 330 for evening).")
  private Optional<Integer> regionCount = Optional.empty();

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "The network zones of a named workload, at least one for each region (default: none; 4200 in 2,000,000 batteries for evening).")
  private Optional<Integer> zoneCount = Optional.empty();

  @Option(
      names = "--instructions-per-minute",
      paramLabel = "N",
      description = "The instruction rate of a named workload (default: 2000).")
  private int instructionsPerMinute = 2_000;

  @Option(
      names = "--duration-s",
      paramLabel = "N",
      description =
          "The length of a named workload after its quiet time (default: 60; 300 for tracking and evening).")
  private Optional<Integer> durationSeconds = Optional.empty();

  @Mixin private LoadShapeOptions shapeOptions = new LoadShapeOptions();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of a named workload (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--batteries-per-connection",
      paramLabel = "N",
      description = "Put N batteries behind each hub.")
  private int batteriesPerConnection = 1;

  @Option(
      names = "--event",
      paramLabel = "ROW",
      description = "An additional row of events.csv, such as 20000,kill,gateway,2000.")
  private List<String> eventRows = new ArrayList<>();

  @Option(
      names = "--booked-blocks",
      paramLabel = "N",
      description = "Book N half-hour blocks in each region during the last 10 s of the warm-up.")
  private int bookedBlockCount;

  String getName() {
    return name;
  }

  long getSeed() {
    return seed;
  }

  Workload loadWorkload() throws IOException {
    if (batteriesPerConnection < 1) {
      throw new IllegalArgumentException(
          "--batteries-per-connection must be at least 1, but was " + batteriesPerConnection);
    }
    Workload workload = DayAheadSchedule.addBookings(loadBaseWorkload(), bookedBlockCount);
    workload = workload.addEvents(EventsCsv.parseEvents(eventRows, workload.listRegionIds()));
    return batteriesPerConnection == 1 ? workload : workload.assignHubs(batteriesPerConnection);
  }

  private Workload loadBaseWorkload() throws IOException {
    Optional<NamedWorkload> named = NamedWorkload.findByLabel(name);
    if (named.isPresent()) {
      int batteryCount = (int) Math.rint(scale * GeneratorOptions.FULL_BATTERY_COUNT);
      NamedWorkload workload = named.get();
      GeneratorOptions defaults =
          workload.createOptions(
              batteryCount,
              instructionsPerMinute,
              durationSeconds.orElse(workload.getDefaultDurationSeconds()),
              seed);
      return workload.generateWorkload(
          shapeOptions.overrideDefaults(
              regionCount.map(defaults::withRegionCount).orElse(defaults)),
          zoneCount.orElse(workload.getDefaultZoneCount(batteryCount)));
    }
    if (!Files.isDirectory(Path.of(name))) {
      throw new IllegalArgumentException(
          "--workload must be a directory or one of "
              + Arrays.stream(NamedWorkload.values()).map(NamedWorkload::getLabel).toList()
              + ", but was "
              + name);
    }
    return WorkloadDirectory.readWorkload(Path.of(name));
  }
}
