package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.settlement.Money;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * One row of {@code instructions.csv}.
 *
 * @param regionIds the target regions; empty for the whole fleet
 * @param profile the points that replace constant power, or empty
 * @param startDelayMillis the time from submission to {@code start_at}, or 0 to start on acceptance
 * @param cancelledId the instruction that this row cancels, or "" if the row is an instruction
 */
public record ScheduledInstruction(
    long offsetMillis,
    String instructionId,
    List<String> regionIds,
    long powerWatts,
    int durationSeconds,
    BigDecimal pricePerMegawattHour,
    List<Point> profile,
    int startDelayMillis,
    String cancelledId) {
  public ScheduledInstruction(
      long offsetMillis,
      String instructionId,
      List<String> regionIds,
      long powerWatts,
      int durationSeconds,
      BigDecimal pricePerMegawattHour,
      List<Point> profile,
      int startDelayMillis) {
    this(
        offsetMillis,
        instructionId,
        regionIds,
        powerWatts,
        durationSeconds,
        pricePerMegawattHour,
        profile,
        startDelayMillis,
        "");
  }

  public static ScheduledInstruction createCancellation(
      long offsetMillis, String instructionId, String cancelledId) {
    return new ScheduledInstruction(
        offsetMillis, instructionId, List.of(), 0, 1, BigDecimal.ZERO, List.of(), 0, cancelledId);
  }

  public boolean isCancellation() {
    return !cancelledId.isEmpty();
  }

  public InstructionRequest createRequest(long issuedAtMillis) {
    return new InstructionRequest(
        instructionId,
        issuedAtMillis,
        regionIds,
        pricePerMegawattHour.movePointRight(Money.PRICE_SCALE).longValueExact(),
        startDelayMillis == 0 ? Optional.empty() : Optional.of(issuedAtMillis + startDelayMillis),
        listPoints().stream().mapToInt(Point::offsetMillis).toArray(),
        listPoints().stream().mapToLong(Point::powerWatts).toArray());
  }

  /** Returns the points of the profile, or the two points of constant power. */
  public List<Point> listPoints() {
    return profile.isEmpty()
        ? List.of(new Point(0, powerWatts), new Point(durationSeconds * 1_000, powerWatts))
        : profile;
  }
}
