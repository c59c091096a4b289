package com.rubicell.verifier.replay;

import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.StatementBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** Computes what a meter correction changes in one period, with its measured baselines. */
public final class ProposalPreview {
  private final MeterCorrectionProposal proposal;
  private final LongFunction<Optional<Path>> bundleFinder;
  private final int threadCount;
  private final Map<Long, Optional<Bundle>> bundleByPeriod = new HashMap<>();

  private record Bundle(BundleReplay replay, ReplayedBundle replayed) {}

  private ProposalPreview(
      MeterCorrectionProposal proposal,
      LongFunction<Optional<Path>> bundleFinder,
      int threadCount) {
    this.proposal = proposal;
    this.bundleFinder = bundleFinder;
    this.threadCount = threadCount;
  }

  /**
   * Returns the period's net with {@code proposal} less that without it, whether or not it is
   * applied.
   *
   * @param bundleFinder returns the bundle of a period's latest revision, if it has one. It is
   *     called once for {@code period}, and once for each other period of its measured seconds.
   */
  public static long computeChangePence(
      MeterCorrectionProposal proposal,
      long period,
      LongFunction<Optional<Path>> bundleFinder,
      int threadCount) {
    var preview = new ProposalPreview(proposal, bundleFinder, threadCount);
    return preview.computeNetPence(period, /* hasProposal= */ true)
        - preview.computeNetPence(period, /* hasProposal= */ false);
  }

  private long computeNetPence(long period, boolean hasProposal) {
    SettledInputs revision = findInputs(period, hasProposal).orElseThrow();
    List<MeasurementRevision.Row> rows =
        MeasurementCalculator.computeRevisions(revision, other -> findInputs(other, hasProposal));
    ReplayedBundle published = findBundle(period).orElseThrow().replayed();
    if (rows.isEmpty()
        && revision
            .inputs()
            .meterCorrections()
            .hasSameEffect(published.inputs().meterCorrections())) {
      return published.statement().netPence();
    }
    WorkerPool workers = revision.source().getWorkers();
    PeriodInputs inputs = revision.inputs().withRevision(rows, workers);
    ReadingTotals totals =
        new ReadingSummer(revision.source(), inputs)
            .sumReadings(revision.ranges(), inputs.meterCorrections());
    return StatementBuilder.computeNetPence(inputs, totals, workers);
  }

  private Optional<SettledInputs> findInputs(long period, boolean hasProposal) {
    return findBundle(period)
        .map(
            bundle -> {
              PeriodInputs inputs = bundle.replayed().inputs();
              var entries = new ArrayList<>(inputs.meterCorrections().getEntries());
              if (!hasProposal) {
                entries.removeIf(entry -> entry.proposal().equals(proposal));
              } else if (entries.stream().noneMatch(entry -> entry.proposal().equals(proposal))) {
                entries.add(new MeterCorrection("operator:preview", period, proposal));
              }
              return bundle.replay().createInputs(bundle.replayed(), entries);
            });
  }

  private Optional<Bundle> findBundle(long period) {
    return bundleByPeriod.computeIfAbsent(
        period,
        _ ->
            bundleFinder
                .apply(period)
                .map(directory -> new BundleReplay(directory, threadCount))
                .map(replay -> new Bundle(replay, replay.replayStatement())));
  }
}
