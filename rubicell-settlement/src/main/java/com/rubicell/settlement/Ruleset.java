package com.rubicell.settlement;

import static com.rubicell.model.dispatch.Fields.requireRange;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.CanonicalJson;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** A frozen algorithm and its parameters, identified by the SHA-256 of its canonical JSON. */
public sealed interface Ruleset {
  /** Bounds how long after its end an instruction stays in the carried state. */
  int MAX_ATTRIBUTION_GRACE_SECONDS = 120;

  int DEFAULT_ATTRIBUTION_GRACE_SECONDS = 30;

  /** The coarsest meter resolution, 10 Wh, that the {@link #hasBaselineRule} settles in full. */
  int METER_STEP_JOULES = ProtocolLimits.METER_STEP_JOULES;

  /** The version of {@code pay-as-instructed} with which a new cluster starts. */
  int LATEST_ALGORITHM_VERSION = PayAsInstructed.NEWEST_VERSION;

  /** Pays instructed energy and charges for shortfalls. Prices are in 0.00001 GBP per MWh. */
  record PayAsInstructed(
      int algorithmVersion,
      int assessmentWindowS,
      int toleranceBp,
      long nonDeliveryPrice,
      int attributionGraceS)
      implements Ruleset {
    public static final String NAME = "pay-as-instructed";

    public static final int NEWEST_VERSION = 5;

    /** Bounds the sums that the baseline rule keeps for each battery. */
    static final int MAX_WINDOWS_PER_PERIOD = 60;

    /** Waives every shortfall, so that an idle fleet is paid in full. */
    public static final int FULL_TOLERANCE_BP = 10_000;

    public PayAsInstructed {
      requireRange("algorithmVersion", algorithmVersion, 1, NEWEST_VERSION);
      requireRange("assessment_window_s", assessmentWindowS, 1, 1800);
      requireRange(
          "tolerance_bp",
          toleranceBp,
          0,
          algorithmVersion < 3 ? FULL_TOLERANCE_BP : FULL_TOLERANCE_BP - 1);
      requireRange("non_delivery_price", nonDeliveryPrice, 0, Money.MAX_PRICE);
      requireRange("attribution_grace_s", attributionGraceS, 0, MAX_ATTRIBUTION_GRACE_SECONDS);
    }
  }

  /** Settles offer and bid volumes against a baseline, as the GB balancing mechanism does. */
  record GbBalancing(int algorithmVersion, long provisionalSystemPrice, int attributionGraceS)
      implements Ruleset {
    public static final String NAME = "gb-balancing";
    public static final int NEWEST_VERSION = 4;

    public GbBalancing {
      requireRange("algorithmVersion", algorithmVersion, 1, NEWEST_VERSION);
      requireRange(
          "provisional_system_price", provisionalSystemPrice, -Money.MAX_PRICE, Money.MAX_PRICE);
      requireRange("attribution_grace_s", attributionGraceS, 0, MAX_ATTRIBUTION_GRACE_SECONDS);
    }
  }

  int algorithmVersion();

  int attributionGraceS();

  /** Returns whether bookings survive newer instructions, and instructions can be cancelled. */
  default boolean hasSpanRule() {
    return algorithmVersion() >= 2;
  }

  /**
   * Returns whether a region's whole output is measured against a journaled baseline. Under this
   * rule a missing reading has its least favourable value, a reading may exceed the rating by a
   * meter's step, and an early reading yields to any other.
   */
  default boolean hasBaselineRule() {
    return algorithmVersion() >= (this instanceof PayAsInstructed ? 4 : 3);
  }

  /**
   * Returns whether the baseline rule takes the latest measurement before each second, and assumes
   * an offline battery's own use in place of its missing readings.
   */
  default boolean hasOwnUseRule() {
    return algorithmVersion() >= (this instanceof PayAsInstructed ? 5 : 4);
  }

  default Ruleset withVersion(int version) {
    return switch (this) {
      case PayAsInstructed(_, int window, int tolerance, long price, int grace) ->
          new PayAsInstructed(version, window, tolerance, price, grace);
      case GbBalancing(_, long price, int grace) -> new GbBalancing(version, price, grace);
    };
  }

  /**
   * Returns the newest version of this algorithm. It has the same parameters, except that a value
   * which that version refuses becomes the nearest one that it accepts.
   */
  default Ruleset upgradeToNewestVersion(int periodSeconds) {
    return switch (this) {
      case PayAsInstructed ruleset -> {
        int windowSeconds =
            Math.max(
                ruleset.assessmentWindowS(),
                Math.ceilDiv(periodSeconds, PayAsInstructed.MAX_WINDOWS_PER_PERIOD));
        while (windowSeconds < periodSeconds && periodSeconds % windowSeconds != 0) {
          windowSeconds++;
        }
        yield new PayAsInstructed(
            PayAsInstructed.NEWEST_VERSION,
            windowSeconds,
            Math.min(ruleset.toleranceBp(), PayAsInstructed.FULL_TOLERANCE_BP - 1),
            ruleset.nonDeliveryPrice(),
            attributionGraceS());
      }
      case GbBalancing _ -> withVersion(GbBalancing.NEWEST_VERSION);
    };
  }

  /** Returns the name and version of the algorithm. */
  default String version() {
    return switch (this) {
      case PayAsInstructed _ -> PayAsInstructed.NAME + "/" + algorithmVersion();
      case GbBalancing _ -> GbBalancing.NAME + "/" + algorithmVersion();
    };
  }

  /** Needs no JSON library, whose loading would delay a verifier's registry by 0.3 s. */
  default byte[] toCanonicalJson() {
    return ("{\"algorithm\":\"" + version() + "\",\"parameters\":{" + formatParameters() + "}}")
        .getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * Returns whether {@code next} has this algorithm, or is its upgrade from version 1 to 2, which
   * keeps the prices of open bookings.
   */
  default boolean keepsAlgorithm(Ruleset next) {
    return getClass() == next.getClass()
        && (algorithmVersion() == next.algorithmVersion()
            || (algorithmVersion() == 1 && next.algorithmVersion() == 2));
  }

  default boolean keepsParameters(Ruleset next) {
    return formatParameters().equals(next.formatParameters());
  }

  private String formatParameters() {
    return switch (this) {
      case PayAsInstructed ruleset ->
          "\"assessment_window_s\":"
              + ruleset.assessmentWindowS()
              + ",\"attribution_grace_s\":"
              + ruleset.attributionGraceS()
              + ",\"non_delivery_price\":\""
              + ruleset.nonDeliveryPrice()
              + "\",\"tolerance_bp\":"
              + ruleset.toleranceBp();
      case GbBalancing ruleset ->
          "\"attribution_grace_s\":"
              + ruleset.attributionGraceS()
              + ",\"provisional_system_price\":\""
              + ruleset.provisionalSystemPrice()
              + "\"";
    };
  }

  default Digest computeDigest() {
    return Digest.compute(toCanonicalJson());
  }

  /** Throws an {@link IllegalArgumentException} if this ruleset cannot settle such periods. */
  default void checkPeriodSeconds(int periodSeconds) {
    if (!(this instanceof PayAsInstructed ruleset)) {
      return;
    }
    if (hasBaselineRule()) {
      requireRange(
          "assessment_window_s",
          ruleset.assessmentWindowS(),
          Math.ceilDiv(periodSeconds, PayAsInstructed.MAX_WINDOWS_PER_PERIOD),
          periodSeconds);
    }
    if (periodSeconds % ruleset.assessmentWindowS() != 0) {
      throw new IllegalArgumentException(
          "assessment_window_s must divide the period of "
              + periodSeconds
              + " s, but was "
              + ruleset.assessmentWindowS());
    }
  }

  /** Returns the ruleset of a new cluster. */
  static Ruleset createDefault(int assessmentWindowSeconds) {
    return createDefault(LATEST_ALGORITHM_VERSION, assessmentWindowSeconds);
  }

  static Ruleset createDefault(int algorithmVersion, int assessmentWindowSeconds) {
    return new PayAsInstructed(
        algorithmVersion,
        assessmentWindowSeconds,
        200,
        15_000_000,
        DEFAULT_ATTRIBUTION_GRACE_SECONDS);
  }

  /** Like {@link #parse}, but accepts only the result of {@link #toCanonicalJson}. */
  static Ruleset parseCanonical(byte[] json) {
    try {
      long[] values =
          Pattern.compile("[:/]\"?(-?[0-9]+)")
              .matcher(new String(json, StandardCharsets.US_ASCII))
              .results()
              .limit(5)
              .mapToLong(match -> Long.parseLong(match.group(1)))
              .toArray();
      Ruleset candidate =
          switch (values.length) {
            case 5 ->
                new PayAsInstructed(
                    (int) values[0], (int) values[1], (int) values[4], values[3], (int) values[2]);
            case 3 -> new GbBalancing((int) values[0], values[2], (int) values[1]);
            default -> null;
          };
      if (candidate != null && Arrays.equals(candidate.toCanonicalJson(), json)) {
        return candidate;
      }
    } catch (IllegalArgumentException _) {
      // The full parser names the invalid member.
    }
    var _ = parse(json);
    throw new IllegalArgumentException("the ruleset is not canonical JSON");
  }

  /**
   * Parses a ruleset in any JSON formatting. Every parameter is required.
   *
   * @throws IllegalArgumentException naming the member that is missing, unknown or out of range
   */
  static Ruleset parse(byte[] json) {
    JsonNode document = CanonicalJson.decodeValue(json, JsonNode.class);
    checkMembers("a ruleset", document, List.of("algorithm", "parameters"));
    JsonNode parameters = document.path("parameters");
    String algorithm = document.path("algorithm").asText();
    int algorithmVersion = algorithm.isEmpty() ? 0 : algorithm.charAt(algorithm.length() - 1) - '0';
    return switch (algorithm) {
      case PayAsInstructed.NAME + "/1",
          PayAsInstructed.NAME + "/2",
          PayAsInstructed.NAME + "/3",
          PayAsInstructed.NAME + "/4",
          PayAsInstructed.NAME + "/5" -> {
        checkMembers(
            "parameters",
            parameters,
            List.of(
                "assessment_window_s",
                "attribution_grace_s",
                "non_delivery_price",
                "tolerance_bp"));
        yield new PayAsInstructed(
            algorithmVersion,
            getInt(parameters, "assessment_window_s"),
            getInt(parameters, "tolerance_bp"),
            getLong(parameters, "non_delivery_price"),
            getInt(parameters, "attribution_grace_s"));
      }
      case GbBalancing.NAME + "/1",
          GbBalancing.NAME + "/2",
          GbBalancing.NAME + "/3",
          GbBalancing.NAME + "/4" -> {
        checkMembers(
            "parameters", parameters, List.of("attribution_grace_s", "provisional_system_price"));
        yield new GbBalancing(
            algorithmVersion,
            getLong(parameters, "provisional_system_price"),
            getInt(parameters, "attribution_grace_s"));
      }
      default ->
          throw new IllegalArgumentException(
              String.format(
                  Locale.ROOT,
                  "algorithm must be %s/5, %s/4 or an earlier version of either, but was %s",
                  PayAsInstructed.NAME,
                  GbBalancing.NAME,
                  document.path("algorithm")));
    };
  }

  private static void checkMembers(String objectName, JsonNode object, List<String> expectedNames) {
    List<String> names = object.properties().stream().map(Map.Entry::getKey).sorted().toList();
    if (!names.equals(expectedNames)) {
      throw new IllegalArgumentException(
          objectName + " must have the members " + expectedNames + ", but has " + names);
    }
  }

  private static long getLong(JsonNode parameters, String name) {
    try {
      return Long.parseLong(parameters.path(name).asText());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          name + " must be an integer, but was " + parameters.path(name), e);
    }
  }

  private static int getInt(JsonNode parameters, String name) {
    long value = getLong(parameters, name);
    requireRange(name, value, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return (int) value;
  }
}
