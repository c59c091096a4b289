package com.rubicell.settlement.statement;

import com.rubicell.protocol.Digest;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One revision of one period's settlement: a pure function of the sealed journal ranges that it
 * names. docs/spec/statements.md defines each component. Names ending in {@code J} are joules.
 */
public record Statement(
    String format,
    String clusterId,
    long period,
    String periodStart,
    int periodSeconds,
    String settlementDate,
    int settlementPeriod,
    int revision,
    RulesetReference ruleset,
    SealReference seal,
    List<JournalRange> ranges,
    Digest rangeHash,
    Readings readings,
    Energy energy,
    Digest batteriesCsvDigest,
    List<Region> regions,
    long netPence,
    @Nullable AppliedSystemPrice systemPrice,
    @Nullable Correction correction) {
  /** The formats under algorithm version 1, under the span rule, and under the baseline rule. */
  public static final List<String> FORMATS =
      List.of("rubicell-statement/1", "rubicell-statement/2", "rubicell-statement/3");

  public static final String FILE_NAME = "statement.json";

  /** Identifies the ruleset of the period. */
  public record RulesetReference(String version, Digest digest) {}

  /** Identifies the seal that yielded the revision, by its entry hash. */
  public record SealReference(long number, Digest hash) {}

  /** Counts of distinct readings, of readings due from enrolled batteries, and of repetitions. */
  public record Readings(long counted, long expected, long duplicates, long completenessBp) {}

  /**
   * Metered energy, and the three parts that add up to it.
   *
   * @param ineligibleJ in the second format, the metered energy that is outside a battery's
   *     enrolment or rating
   */
  public record Energy(
      long meteredJ,
      long attributedJ,
      long uninstructedJ,
      long invalidReferenceJ,
      @Nullable Long ineligibleJ) {
    public Energy add(Energy other) {
      return new Energy(
          Math.addExact(meteredJ, other.meteredJ),
          Math.addExact(attributedJ, other.attributedJ),
          Math.addExact(uninstructedJ, other.uninstructedJ),
          Math.addExact(invalidReferenceJ, other.invalidReferenceJ),
          ineligibleJ == null || other.ineligibleJ == null
              ? null
              : Math.addExact(ineligibleJ, other.ineligibleJ));
    }
  }

  /** One region. Exactly one of the two results is present: that of the period's algorithm. */
  public record Region(
      String regionId,
      long readingsCounted,
      long readingsExpected,
      Energy energy,
      long netPence,
      @Nullable PayAsInstructedResult payAsInstructed,
      @Nullable GbBalancingResult gbBalancing,
      @Nullable Assessment assessment,
      @Nullable CorrectionEffect meterCorrections) {
    /** Returns whether an instruction was billed, or a reading followed one. */
    public boolean wasInstructed() {
      return energy.attributedJ() != 0
          || (payAsInstructed != null && !payAsInstructed.lines().isEmpty())
          || (gbBalancing != null
              && (gbBalancing.offerJ().signum() != 0 || gbBalancing.bidJ().signum() != 0))
          || (assessment != null && assessment.secondsWithoutBaseline() > 0);
    }
  }

  /**
   * In the third format, how a region's output was measured against its baseline.
   *
   * @param baselineChanges the measurements that follow {@code measuredBaseline}, if there are any
   * @param instructedJ the magnitude of the instructed energy less the baseline
   * @param deliveredJ the least energy in those directions that the readings allow
   * @param priceRestatement the payload hash of an entry that changed the prices after they were
   *     final
   */
  public record Assessment(
      long baselineJ,
      int secondsWithImportedBaseline,
      int secondsWithoutBaseline,
      @Nullable BaselineMeasurement measuredBaseline,
      @Nullable List<BaselineChange> baselineChanges,
      BigInteger instructedJ,
      BigInteger deliveredJ,
      long cappedJ,
      long readingsMissing,
      int offlineBatteries,
      @Nullable Digest priceRestatement) {}

  /** A region's meter corrections, and its totals less those of the original readings. */
  public record CorrectionEffect(
      List<CorrectionReference> corrections, long meteredJ, long netPence) {}

  /** Identifies a meter correction, and the digest of the proposal that was approved. */
  public record CorrectionReference(String correctionId, Digest sha256) {}

  /** A measured baseline, and the Unix seconds in which it was measured. */
  public record BaselineMeasurement(long powerW, long startS, long endS) {}

  /** A measured baseline that replaces the previous one from the Unix second {@code fromS}. */
  public record BaselineChange(long fromS, long powerW, long startS, long endS) {}

  /** The system price that {@code gb-balancing} used, and whether it came from the ruleset. */
  public record AppliedSystemPrice(long price, boolean provisional) {}

  /** This revision's totals less those of the previous one, with the regions that changed. */
  public record Correction(
      Digest previousRevisionDigest,
      long readingsCounted,
      long meteredJ,
      long netPence,
      List<RegionTotals> regions) {}

  /** The totals of a region that a correction compares, or their differences. */
  public record RegionTotals(String regionId, long readingsCounted, long meteredJ, long netPence) {}

  /** Throws an {@link IllegalArgumentException} if {@code json} is not a statement. */
  public static Statement parse(byte[] json) {
    Statement statement = CanonicalJson.decodeValue(json, Statement.class);
    checkFormat(statement.format);
    return statement;
  }

  /**
   * Throws an {@link IllegalArgumentException} unless {@code format} is one of {@link #FORMATS}.
   */
  public static void checkFormat(@Nullable String format) {
    if (format == null || !FORMATS.contains(format)) {
      throw new IllegalArgumentException(
          "format must be " + String.join(" or ", FORMATS) + ", but was " + format);
    }
  }

  public byte[] toCanonicalJson() {
    return CanonicalJson.encodeValue(this);
  }
}
