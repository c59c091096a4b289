package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The content of an operator's instruction, normalized so that every spelling of it has one digest.
 *
 * @param regionIds sorted on construction; empty means every region
 * @param price in 0.00001 GBP per MWh
 * @param pointOffsetsMillis each profile point's time after the start
 * @param totalWatts the power over all the regions at each point; export is positive
 */
public record InstructionRequest(
    String instructionId,
    long issuedAtMillis,
    List<String> regionIds,
    long price,
    Optional<Long> startAtMillis,
    int[] pointOffsetsMillis,
    long[] totalWatts)
    implements OperatorRequest {
  /** A cease is 0 W for this long. */
  public static final int CEASE_DURATION_MILLIS = 1000;

  public static final int MAX_POINT_COUNT = 8;
  public static final int MAX_REGION_COUNT = 1024;
  public static final int MAX_DURATION_MILLIS = 86_400_000;
  public static final long MAX_LEAD_MILLIS = 48 * 3_600_000L;
  public static final long MAX_WATTS = 1_000_000_000_000L;

  /** One million GBP per MWh. */
  public static final long MAX_PRICE = 100_000_000_000L;

  public InstructionRequest {
    Fields.requireIdentifier("instruction_id", instructionId);
    Fields.requireRange("issued_at (Unix ms)", issuedAtMillis, 0, Instruction.MAX_TIME_MILLIS);
    Fields.requireRange("the number of regions", regionIds.size(), 0, MAX_REGION_COUNT);
    regionIds = regionIds.stream().sorted().toList();
    for (int i = 0; i < regionIds.size(); i++) {
      Fields.requireIdentifier("each of regions", regionIds.get(i));
      if (i > 0 && regionIds.get(i).equals(regionIds.get(i - 1))) {
        throw new IllegalArgumentException("regions names '" + regionIds.get(i) + "' twice");
      }
    }
    Fields.requireRange("price (0.00001 GBP per MWh)", price, -MAX_PRICE, MAX_PRICE);
    if (startAtMillis.isPresent() && startAtMillis.get() > issuedAtMillis + MAX_LEAD_MILLIS) {
      throw new IllegalArgumentException(
          "start_at must be at most 48 hours after issued_at, but was "
              + Instant.ofEpochMilli(startAtMillis.get()));
    }
    Fields.requireRange(
        "the number of profile points", pointOffsetsMillis.length, 2, MAX_POINT_COUNT);
    Instruction.requireValidOffsets(pointOffsetsMillis);
    Fields.requireRange(
        "the duration (ms)",
        pointOffsetsMillis[pointOffsetsMillis.length - 1],
        1,
        MAX_DURATION_MILLIS);
    Fields.requireEqual("totalWatts.length", totalWatts.length, pointOffsetsMillis.length);
    for (long watts : totalWatts) {
      Fields.requireRange("power_w", watts, -MAX_WATTS, MAX_WATTS);
    }
  }

  /** Creates a request for constant power that starts on acceptance. */
  public static InstructionRequest createConstant(
      String instructionId,
      long issuedAtMillis,
      List<String> regionIds,
      long price,
      long watts,
      int durationSeconds) {
    Fields.requireRange("duration_s", durationSeconds, 1, MAX_DURATION_MILLIS / 1000);
    ProfilePoints points = ProfilePoints.createConstant(watts, durationSeconds * 1000);
    return new InstructionRequest(
        instructionId,
        issuedAtMillis,
        regionIds,
        price,
        Optional.empty(),
        points.offsetsMillis(),
        points.watts());
  }

  public ProfilePoints getPoints() {
    return new ProfilePoints(pointOffsetsMillis, totalWatts);
  }

  public boolean isCease() {
    return getPoints().isCease();
  }

  public int getDurationMillis() {
    return pointOffsetsMillis[pointOffsetsMillis.length - 1];
  }

  /** Returns the SHA-256 of this record's {@link RecordCodec} encoding. */
  @Override
  public Digest computeDigest() {
    return Digest.compute(RecordCodec.of(InstructionRequest.class).encode(this));
  }
}
