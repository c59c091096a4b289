package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.field.BatteryModel;
import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.field.Firmware;
import com.rubicell.loadtest.field.LinkModel;
import com.rubicell.loadtest.workload.NamedWorkload;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that select how simulated links and batteries behave. */
final class FieldOptions {
  private static final String EVENING_BATTERY_PARAMETERS =
      "meter_step_j=3600;meter_step_percent=33";

  enum LinkModelName {
    FIELD,
    CONSTANT
  }

  enum BatteryModelName {
    FIELD,
    IDEAL
  }

  enum HouseholdModelName {
    FIELD,
    NONE
  }

  @Option(names = "--no-link-delay", description = "Ignore link_rtt_ms and the link model.")
  private boolean ignoresLinkDelay;

  @Option(
      names = "--link-model",
      paramLabel = "field|constant",
      description = "Whether links have jitter, delay spikes and loss (default: field).")
  private LinkModelName linkModel = LinkModelName.FIELD;

  @Option(
      names = "--link-parameters",
      paramLabel = "PAIRS",
      description = "Changes the link model, such as 'loss_percent=1;spike_ms=50..500'.")
  private String linkParameters = "";

  @Option(
      names = "--battery-model",
      paramLabel = "field|ideal",
      description =
          "Whether batteries respond late and inexactly (default: ideal; field in bench --workload tracking or evening).")
  private Optional<BatteryModelName> batteryModel = Optional.empty();

  @Option(
      names = "--battery-parameters",
      paramLabel = "PAIRS",
      description = "Changes the battery model, such as 'dead_time_s=10..18;output_percent=60'.")
  private Optional<String> batteryParameters = Optional.empty();

  @Option(
      names = "--household-model",
      paramLabel = "field|none",
      description =
          "Whether a battery without a setpoint serves its home (default: none; field in bench --workload evening).")
  private Optional<HouseholdModelName> householdModel = Optional.empty();

  @Option(
      names = "--firmware",
      paramLabel = "current|released",
      description =
          "Released firmware uses no extension of the battery protocol (default: current).")
  private Firmware firmware = Firmware.CURRENT;

  /** Fills in what the command line omits. */
  void applyDefaults(NamedWorkload workload) {
    if (workload == NamedWorkload.EVENING) {
      householdModel = householdModel.or(() -> Optional.of(HouseholdModelName.FIELD));
      batteryParameters = batteryParameters.or(() -> Optional.of(EVENING_BATTERY_PARAMETERS));
    }
    if (workload.holdsLevels()) {
      batteryModel = batteryModel.or(() -> Optional.of(BatteryModelName.FIELD));
    }
  }

  FieldConditions createConditions() {
    return new FieldConditions(
        !ignoresLinkDelay,
        (linkModel == LinkModelName.FIELD ? LinkModel.FIELD : LinkModel.CONSTANT)
            .withParameters(linkParameters),
        (getBatteryModel() == BatteryModelName.FIELD ? BatteryModel.FIELD : BatteryModel.IDEAL)
            .withParameters(batteryParameters.orElse("")),
        getHouseholdModel() == HouseholdModelName.FIELD,
        firmware);
  }

  /** Returns these options as arguments of a child process. */
  List<String> formatArguments() {
    return List.of(
        "--no-link-delay=" + ignoresLinkDelay,
        "--link-model=" + linkModel,
        "--link-parameters=" + linkParameters,
        "--battery-model=" + getBatteryModel(),
        "--battery-parameters=" + batteryParameters.orElse(""),
        "--household-model=" + getHouseholdModel(),
        "--firmware=" + firmware);
  }

  void addToReport(ObjectNode report) {
    report
        .put("link_delay", !ignoresLinkDelay)
        .put("link_model", linkModel.name().toLowerCase(Locale.ROOT))
        .put("link_parameters", linkParameters)
        .put("battery_model", getBatteryModel().name().toLowerCase(Locale.ROOT))
        .put("battery_parameters", batteryParameters.orElse(""))
        .put("household_model", getHouseholdModel().name().toLowerCase(Locale.ROOT))
        .put("firmware", firmware.name().toLowerCase(Locale.ROOT));
  }

  private HouseholdModelName getHouseholdModel() {
    return householdModel.orElse(HouseholdModelName.NONE);
  }

  private BatteryModelName getBatteryModel() {
    return batteryModel.orElse(BatteryModelName.IDEAL);
  }
}
