package com.rubicell.cli;

import com.rubicell.loadtest.workload.BurstPattern;
import com.rubicell.loadtest.workload.GeneratorOptions;
import com.rubicell.loadtest.workload.Range;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that change when a named workload's instructions arrive, and what they request. */
final class LoadShapeOptions {
  enum Arrivals {
    BURSTS,
    POISSON
  }

  enum BurstSpacing {
    EVEN,
    POISSON
  }

  @Option(
      names = "--utilization",
      paramLabel = "X",
      description =
          "The largest share of its regions' power that an instruction requests (default: 0.35; 0.95 for emergency; 0.7 for tracking).")
  private Optional<Double> utilization = Optional.empty();

  @Option(
      names = "--arrivals",
      paramLabel = "bursts|poisson",
      description = "Whether instructions arrive in bursts or independently (default: bursts).")
  private Arrivals arrivals = Arrivals.BURSTS;

  @Option(
      names = "--burst-size",
      paramLabel = "N[..N]",
      description = "The instructions in a burst (default: up to 40; 10..60 for emergency).")
  private Optional<String> burstSize = Optional.empty();

  @Option(
      names = "--burst-ms",
      paramLabel = "N[..N]",
      description = "The length of a burst (default: 100; 20..400 for emergency).")
  private Optional<String> burstMillis = Optional.empty();

  @Option(
      names = "--burst-spacing",
      paramLabel = "even|poisson",
      description = "Whether bursts start once in each interval or independently (default: even).")
  private BurstSpacing burstSpacing = BurstSpacing.EVEN;

  @Option(
      names = "--region-skew",
      paramLabel = "X",
      description =
          "The Zipf exponent with which instructions prefer the largest regions (default: 0.35).")
  private Optional<Double> regionSkew = Optional.empty();

  @Option(
      names = "--quiet-s",
      paramLabel = "N",
      description = "The time before the first burst (default: 0; 120 for emergency).")
  private Optional<Integer> quietSeconds = Optional.empty();

  @Option(
      names = "--quiet-utilization",
      paramLabel = "X",
      description =
          "The share of its power that the fleet exports before the first burst (default: 0).")
  private double quietUtilization;

  GeneratorOptions overrideDefaults(GeneratorOptions defaults) {
    return new GeneratorOptions(
        defaults.batteryCount(),
        defaults.regionCount(),
        defaults.instructionsPerMinute(),
        defaults.durationSeconds(),
        defaults.seed(),
        utilization.orElse(defaults.utilization()),
        overrideBursts(defaults.bursts()),
        regionSkew.orElse(defaults.regionSkew()),
        quietSeconds.orElse(defaults.quietSeconds()),
        quietUtilization);
  }

  private BurstPattern overrideBursts(BurstPattern defaults) {
    if (arrivals == Arrivals.POISSON) {
      if (burstSize.isPresent() || burstMillis.isPresent()) {
        throw new IllegalArgumentException(
            "--burst-size and --burst-ms need --arrivals bursts; use --burst-spacing poisson for bursts at independent times");
      }
      return BurstPattern.POISSON;
    }
    return new BurstPattern(
        burstSize
            .map(text -> Range.parse("--burst-size", text, new Range(1, 10_000)))
            .orElse(defaults.size()),
        burstMillis
            .map(text -> Range.parse("--burst-ms", text, new Range(1, 60_000)))
            .orElse(defaults.lengthMillis()),
        burstSpacing == BurstSpacing.POISSON);
  }
}
