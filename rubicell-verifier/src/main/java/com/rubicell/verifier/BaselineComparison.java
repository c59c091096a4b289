package com.rubicell.verifier;

import static java.util.Objects.requireNonNull;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.period.AssessmentPlan;
import com.rubicell.settlement.period.MeterCorrections;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.verifier.BaselineAudit.Claim;
import com.rubicell.verifier.BaselineAudit.Judgement;
import com.rubicell.verifier.BaselineAudit.Source;
import com.rubicell.verifier.BaselineAudit.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares claims of one statement with the readings of the batteries that its regions have. */
final class BaselineComparison {
  private final PeriodInputs inputs;
  private final LongFunction<Optional<Source>> sourceFinder;

  /** By battery index, its rank among the batteries of its region that are expected to report. */
  private final int[] positions;

  private final int[] batteryCounts;
  private final Map<Integer, Map<Integer, Integer>> ownUseByRegionAndPosition = new HashMap<>();

  /** The batteries with a reading in the statement's period, which are read only for a mismatch. */
  private @Nullable BitSet reportingBatteries;

  BaselineComparison(PeriodInputs inputs, LongFunction<Optional<Source>> sourceFinder) {
    this.inputs = inputs;
    this.sourceFinder = sourceFinder;
    PeriodFleet fleet = inputs.fleet();
    AssessmentPlan plan = inputs.assessmentPlan().orElseThrow();
    batteryCounts = new int[fleet.regionIds().size()];
    positions = fleet.rankExpectedBatteries(batteryCounts);
    for (int battery = 0; battery < positions.length; battery++) {
      if (positions[battery] != PeriodFleet.NO_POSITION && plan.isEverOffline(battery)) {
        ownUseByRegionAndPosition
            .computeIfAbsent(fleet.regionIndexes()[battery], _ -> new HashMap<>())
            .put(positions[battery], plan.getOwnUseWatts(battery));
      }
    }
  }

  int countBatteries(String regionId) {
    return batteryCounts[inputs.fleet().regionIds().indexOf(regionId)];
  }

  /** Returns, by region index, the indexes of the batteries whose readings are compared. */
  int[][] listBatteries() {
    return inputs.fleet().listRankedBatteries(positions, batteryCounts);
  }

  /** Reads only the timely entries if {@code isTimely}, and otherwise all. */
  Map<Claim, Judgement> judgeClaims(Collection<Claim> claims, boolean isTimely) {
    Map<Claim, BaselineEvidence> evidenceByClaim = new HashMap<>();
    Map<Long, List<Claim>> claimsByPeriod = new TreeMap<>();
    int periodSeconds = inputs.interval().seconds();
    for (Claim claim : claims) {
      evidenceByClaim.put(
          claim,
          new BaselineEvidence(
              claim,
              countBatteries(claim.regionId()),
              ownUseByRegionAndPosition.getOrDefault(getRegionIndex(claim), Map.of())));
      claim
          .streamComparedPeriods(periodSeconds)
          .forEach(
              period -> claimsByPeriod.computeIfAbsent(period, _ -> new ArrayList<>()).add(claim));
    }
    Set<Claim> instructedClaims = new HashSet<>();
    Set<Claim> uncheckedClaims = new HashSet<>();
    claimsByPeriod.forEach(
        (period, periodClaims) -> {
          Source source = sourceFinder.apply(period).orElse(null);
          if (source == null) {
            uncheckedClaims.addAll(periodClaims);
            return;
          }
          Map<Integer, List<Target>> targetsByRegion = new HashMap<>();
          for (Claim claim : periodClaims) {
            BitSet instructedRegions =
                source.bundle().inputs().listInstructedRegions(claim.startS(), claim.endS());
            if (instructedRegions.get(getRegionIndex(claim))) {
              instructedClaims.add(claim);
            }
            targetsByRegion
                .computeIfAbsent(getRegionIndex(claim), _ -> new ArrayList<>())
                .add(
                    new Target(
                        requireNonNull(evidenceByClaim.get(claim)),
                        instructedRegions,
                        isRevised(claim)
                            ? source.bundle().inputs().meterCorrections()
                            : MeterCorrections.NONE));
          }
          readPeriod(source, targetsByRegion, isTimely);
        });
    Map<Claim, Judgement> judgements = new HashMap<>();
    evidenceByClaim.forEach(
        (claim, evidence) -> {
          evidence.addOwnUse();
          Verdict verdict = evidence.compareWithClaim(0);
          if (verdict == Verdict.MISMATCH
              && !isTimely
              && inputs.ruleset().hasOwnUseRule()
              && evidence.compareWithClaim(sumChangedJoules(claim, evidence)) == Verdict.MATCH) {
            verdict = Verdict.UNCHECKED;
          }
          boolean isFinal = verdict == Verdict.MATCH && evidence.isComplete();
          judgements.put(
              claim,
              instructedClaims.contains(claim)
                  ? new Judgement(claim, Verdict.MISMATCH, true)
                  : uncheckedClaims.contains(claim)
                      ? new Judgement(claim, Verdict.UNCHECKED, true)
                      : new Judgement(claim, verdict, isFinal));
        });
    return judgements;
  }

  /**
   * Sums the peak energy of the batteries that have readings in only one of the compared seconds
   * and the statement's period, and are offline if that has none. The leader has added or dropped
   * an own use that the statement lacks.
   */
  private long sumChangedJoules(Claim claim, BaselineEvidence evidence) {
    AssessmentPlan plan = inputs.assessmentPlan().orElseThrow();
    int regionIndex = getRegionIndex(claim);
    BitSet reporting = getReportingBatteries();
    return IntStream.range(0, positions.length)
        .filter(battery -> inputs.fleet().regionIndexes()[battery] == regionIndex)
        .filter(battery -> positions[battery] != PeriodFleet.NO_POSITION)
        .filter(battery -> plan.getOwnUseWatts(battery) == 0)
        .filter(battery -> evidence.hasReading(positions[battery]) != reporting.get(battery))
        .filter(battery -> reporting.get(battery) || plan.isEverOffline(battery))
        .mapToLong(plan::getPeakJoules)
        .sum();
  }

  private BitSet getReportingBatteries() {
    if (reportingBatteries == null) {
      var batteries = new BitSet();
      Source source = sourceFinder.apply(inputs.interval().period()).orElseThrow();
      source
          .replay()
          .readReadings(
              source.bundle(),
              _ -> true,
              (_, batch) ->
                  Arrays.stream(batch.getBatteryIndexes(), 0, batch.getReadingCount())
                      .forEach(batteries::set));
      reportingBatteries = batteries;
    }
    return reportingBatteries;
  }

  /** The readings of a battery that was then in one of {@code instructedRegions} are left out. */
  private record Target(
      BaselineEvidence evidence, BitSet instructedRegions, MeterCorrections corrections) {}

  private void readPeriod(
      Source source, Map<Integer, List<Target>> targetsByRegion, boolean isTimely) {
    List<Target> allTargets = targetsByRegion.values().stream().flatMap(List::stream).toList();
    source
        .replay()
        .readReadings(
            source.bundle(),
            header ->
                !isTimely || allTargets.stream().anyMatch(item -> item.evidence().isTimely(header)),
            (header, batch) ->
                addReadings(source.bundle().inputs(), header, batch, targetsByRegion, isTimely));
  }

  private void addReadings(
      PeriodInputs source,
      EntryHeader header,
      ReadingBatch batch,
      Map<Integer, List<Target>> targetsByRegion,
      boolean isTimely) {
    long startSecond = source.interval().getStartSecond();
    int currentRegion = -1;
    List<Target> targets = List.of();
    for (int offset = 0; offset < batch.getReadingCount() && !batch.isEarly(); offset++) {
      int battery = batch.getBatteryIndexes()[offset];
      if (battery >= positions.length || positions[battery] == PeriodFleet.NO_POSITION) {
        continue;
      }
      if (inputs.fleet().regionIndexes()[battery] != currentRegion) {
        currentRegion = inputs.fleet().regionIndexes()[battery];
        targets =
            targetsByRegion.getOrDefault(currentRegion, List.of()).stream()
                .filter(target -> !isTimely || target.evidence().isTimely(header))
                .toList();
      }
      for (Target target : targets) {
        if (!target.instructedRegions().get(source.fleet().regionIndexes()[battery])) {
          target
              .evidence()
              .addReading(
                  positions[battery],
                  startSecond + batch.getSecondOffsets()[offset],
                  target
                      .corrections()
                      .correctEnergy(
                          battery,
                          batch.getSecondOffsets()[offset],
                          batch.getEnergyJoules()[offset]));
        }
      }
    }
  }

  /** The leader measured the original values, and only a settler's revision has corrected ones. */
  private boolean isRevised(Claim claim) {
    int region = getRegionIndex(claim);
    var measurement = new Measurement(region, claim.powerW(), claim.startS(), claim.endS());
    return inputs.assessmentPlan().orElseThrow().getBaseline(region).getSteps().stream()
        .anyMatch(step -> step.isRevised() && step.measurement().equals(measurement));
  }

  private int getRegionIndex(Claim claim) {
    return inputs.fleet().regionIds().indexOf(claim.regionId());
  }
}
