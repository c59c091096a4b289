package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.operator.ScheduledSpan;
import com.rubicell.client.operator.StageTimes;
import java.util.Comparator;
import java.util.stream.Collectors;

/** Prints the operator API's answers as text. */
final class DispatchPrinter {
  private static final String SCHEDULE_ROW_FORMAT = "%-24s %-24s %-9s %12s %10s  %s%n";

  /** A faster acceptance is printed without its stages. */
  private static final long MIN_SLOW_MICROS = 250_000;

  private DispatchPrinter() {}

  static void printOutcome(JsonNode outcome) {
    printOutcome(outcome, MIN_SLOW_MICROS);
  }

  private static void printOutcome(JsonNode outcome, long minTimingMicros) {
    printSummary(outcome);
    outcome
        .path("displaced")
        .forEach(span -> System.out.println("  " + describeDisplacement(span)));
    outcome.path("at_risk").forEach(deficit -> System.out.println("  " + describeDeficit(deficit)));
    if (outcome.path("at_risk_deferred").asBoolean()) {
      System.out.println("  any bookings at risk follow in 'rubicell dispatch events'");
    }
    if (outcome.path("unsent").asBoolean()) {
      System.out.println("  NOT sent: it ended without reaching any battery");
    }
    printSkippedRegions(outcome);
    StageTimes times = StageTimes.fromJson(outcome.path("timing"));
    if (times.sumMicros() >= minTimingMicros) {
      System.out.println("  " + times.describeStages());
    }
  }

  private static void printSkippedRegions(JsonNode outcome) {
    if (outcome.has("skipped_regions")) {
      System.out.println(
          "  NOT ceased, because an instruction issued later came first: "
              + joinTexts(outcome.get("skipped_regions")));
    }
  }

  static void printStatus(JsonNode status) {
    printOutcome(status, 1);
    ObjectNode fields = status.<ObjectNode>deepCopy().retain("caller", "state");
    if (status.has("ended_by")) {
      fields.put("ended_by", describeInstruction(status.get("ended_by")));
    }
    status.path("spans").forEach(span -> fields.withArray("in_force").add(describeSpan(span)));
    JsonOption.printFields(fields);
    JsonOption.printFields(status.path("delivery"));
    JsonOption.printFields(status.<ObjectNode>deepCopy().retain("max_shortfall_w"));
  }

  static void printEvent(JsonNode event) {
    switch (event.path("event").asText()) {
      case "outcome" -> {
        printSummary(event);
        printSkippedRegions(event);
      }
      case "displaced" -> System.out.println("  " + describeDisplacement(event));
      case "at_risk" -> System.out.println("  " + describeDeficit(event));
      case "unsent" -> printInstructions(event, " ended without reaching any battery");
      case "unconfirmed" ->
          printInstructions(event, " ended without confirmation from any battery");
      case "partly_unsent" -> printInstructions(event, " reached these regions late or never: ");
      case "restrictions_added", "restrictions_ended" ->
          System.out.println(
              event.path("event").asText().replace('_', ' ')
                  + " at index "
                  + event.get("index")
                  + ": "
                  + event.get("restriction_count")
                  + ", starting with "
                  + event.path("restrictions").path(0).path("restriction_id").asText());
      case "declarations_changed" ->
          System.out.println(
              "declarations changed from "
                  + event.path("start_at").asText()
                  + " until "
                  + event.path("end_at").asText()
                  + " in "
                  + joinTexts(event.path("regions")));
      case "statement" ->
          System.out.println(
              "statement of period "
                  + event.get("period")
                  + ", revision "
                  + event.get("revision")
                  + ", at index "
                  + event.get("index"));
      default -> System.out.println(event);
    }
  }

  static void printSchedule(JsonNode schedule) {
    System.out.printf(
        SCHEDULE_ROW_FORMAT,
        "start_at",
        "end_at",
        "state",
        "peak_power_w",
        "missing_wh",
        "instruction_id");
    for (JsonNode json : schedule.path("spans")) {
      ScheduledSpan span = ScheduledSpan.fromJson(json);
      System.out.printf(
          SCHEDULE_ROW_FORMAT,
          span.startAt(),
          span.endAt(),
          json.path("state").asText(),
          span.profile().stream()
              .map(OperatorInstruction.Point::powerWatts)
              .max(Comparator.comparingLong(Math::abs))
              .orElse(0L),
          span.missingWattHours(),
          describeInstruction(json));
    }
  }

  private static void printSummary(JsonNode outcome) {
    String details;
    if (!outcome.has("start_at")) {
      details = outcome.path("reason").asText() + ": " + outcome.path("detail").asText();
    } else if (outcome.get("start_at").equals(outcome.get("end_at"))) {
      details = "a cancellation at " + outcome.get("start_at").asText();
    } else {
      details = describeTimes(outcome);
    }
    System.out.println(
        (outcome.path("instruction_id").asText()
                + " "
                + outcome.path("outcome").asText("failed")
                + (outcome.has("index") ? " at index " + outcome.get("index") : "")
                + ", "
                + details)
            .strip());
  }

  private static String describeDisplacement(JsonNode span) {
    return "displaces " + describeInstruction(span) + " " + describeSpan(span);
  }

  private static String describeDeficit(JsonNode deficit) {
    return "puts "
        + describeInstruction(deficit)
        + " at risk: "
        + deficit.path("region_id").asText()
        + " lacks "
        + deficit.path("missing_wh")
        + " Wh for it";
  }

  private static void printInstructions(JsonNode event, String suffix) {
    event
        .path("instructions")
        .forEach(
            reference ->
                System.out.println(
                    describeInstruction(reference)
                        + suffix
                        + joinTexts(reference.path("regions"))));
  }

  private static String describeInstruction(JsonNode reference) {
    return reference.path("instruction_id").asText("entry " + reference.path("instruction_index"));
  }

  private static String describeSpan(JsonNode span) {
    return describeTimes(span) + " in " + joinTexts(span.path("regions"));
  }

  private static String describeTimes(JsonNode span) {
    return "from " + span.path("start_at").asText() + " to " + span.path("end_at").asText();
  }

  private static String joinTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
  }
}
