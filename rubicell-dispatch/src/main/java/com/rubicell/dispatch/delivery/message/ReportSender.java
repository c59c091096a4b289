package com.rubicell.dispatch.delivery.message;

import com.rubicell.dispatch.delivery.message.GatewayReport.RegionProgress;
import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;
import com.rubicell.dispatch.delivery.message.GatewayReport.Result;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns a gateway's state into {@link GatewayReport}s that hold only its changes. One report is
 * outstanding at a time, so a slow leader gets fewer reports, and changes to one value combine.
 */
public final class ReportSender {
  private static final long RECEIPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The present values, and those that the leader has once it has applied the last report. */
  private static final class ReportedValues {
    private OffsetValues current = OffsetValues.EMPTY;
    private OffsetValues reported = OffsetValues.EMPTY;

    @SuppressWarnings("ReferenceEquality") // The same object needs no comparison of its arrays.
    void addDelta(int regionIndex, List<OffsetValues.Delta> deltas) {
      if (current != reported) {
        OffsetValues.Delta delta = current.computeDelta(regionIndex, reported);
        reported = current;
        if (!delta.isEmpty()) {
          deltas.add(delta);
        }
      }
    }
  }

  private static final class Region {
    private final ReportedValues roster = new ReportedValues();
    private final ReportedValues limits = new ReportedValues();
    private final ReportedValues steadyOffsets = new ReportedValues();
    private Int2IntMap unreportedOwnUse = new Int2IntOpenHashMap(0);
    private final List<Result> unreportedResults = new ArrayList<>();

    /** The next leader needs these, because their final records are not known to be committed. */
    private final List<Result> reportedResults = new ArrayList<>();

    /**
     * The roster before the report {@link #rosterSequence}, which is the last to include the
     * region.
     */
    private int[] previousOffsets = {};

    private long rosterSequence;
    private @Nullable RegionSummary summary;
    private long openIndex = RegionProgress.NO_OPEN_INDEX;
    private long missedIndex;
    private boolean hasNewSummary;
    private boolean hasNewProgress;
  }

  private final Environment environment;
  private final long incarnation;
  private final List<Region> regions = new ArrayList<>();
  private final BitSet changedRegions = new BitSet();
  private final BitSet requestedRegions = new BitSet();
  private @Nullable NodeId leader;
  private @Nullable GatewayReport outstandingReport;
  private long feedId;
  private long sequence;
  private long sentNanos;

  public ReportSender(Environment environment, long incarnation) {
    this.environment = environment;
    this.incarnation = incarnation;
  }

  /** Makes the next report hold everything, for a leader that has none of the earlier ones. */
  public void startFeed(NodeId source, long newFeedId) {
    leader = source;
    feedId = newFeedId;
    sequence = 0;
    outstandingReport = null;
    changedRegions.set(0, regions.size());
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      Region region = regions.get(regionIndex);
      region.roster.reported = OffsetValues.EMPTY;
      region.limits.reported = OffsetValues.EMPTY;
      region.steadyOffsets.reported = OffsetValues.EMPTY;
      region.hasNewSummary = true;
      region.hasNewProgress = true;
      region.unreportedResults.addAll(region.reportedResults);
      region.reportedResults.clear();
      requestedRegions.set(regionIndex, region.roster.current.offsets().length > 0);
    }
  }

  /**
   * Sets the availability states of the region's attached batteries.
   *
   * @param hasNewBattery whether a battery needs the region's current setpoints
   */
  public void setRoster(int regionIndex, OffsetValues states, boolean hasNewBattery) {
    changeRegion(regionIndex).roster.current = states;
    if (hasNewBattery) {
      requestedRegions.set(regionIndex);
    }
  }

  /**
   * Returns the batteries that a {@link RegionFeed} with columns covers. The leader has applied the
   * last report or the one before it.
   */
  public int[] getRosterOffsets(int regionIndex, long rosterSequence) {
    Region region = getRegion(regionIndex);
    return rosterSequence >= region.rosterSequence
        ? region.roster.reported.offsets()
        : region.previousOffsets;
  }

  /** Sets what a scan of one region has found. */
  public void setScan(RegionSummary summary, OffsetValues limits, OffsetValues steadyOffsets) {
    Region region = changeRegion(summary.regionIndex());
    region.hasNewSummary |= !summary.equals(region.summary);
    region.summary = summary;
    region.limits.current = limits;
    region.steadyOffsets.current = steadyOffsets;
  }

  /** Replaces the battery's previous value, if that has not been sent. */
  public void addOwnUse(int regionIndex, int offset, int watts) {
    changeRegion(regionIndex).unreportedOwnUse.put(offset, watts);
  }

  /** {@code result} must hold all outcomes so far, because it replaces an earlier one. */
  public void addResult(Result result) {
    Region region = changeRegion(result.key().regionIndex());
    region.reportedResults.removeIf(earlier -> earlier.key().equals(result.key()));
    region.unreportedResults.removeIf(earlier -> earlier.key().equals(result.key()));
    region.unreportedResults.add(result);
  }

  /** See {@link RegionProgress}. The results of entries before {@code openIndex} must be added. */
  public void setProgress(int regionIndex, long openIndex, long missedIndex) {
    Region region = getRegion(regionIndex);
    if (openIndex != region.openIndex || missedIndex != region.missedIndex) {
      changedRegions.set(regionIndex);
      region.openIndex = openIndex;
      region.missedIndex = missedIndex;
      region.hasNewProgress = true;
    }
  }

  public void handleReceipt(GatewayUpdate.ReportReceipt receipt) {
    if (receipt.reportSequence() == sequence) {
      outstandingReport = null;
    }
    long[] closedBelowByRegion = receipt.closedBelowByRegion();
    for (int index = 0; index < Math.min(regions.size(), closedBelowByRegion.length); index++) {
      long closedBelowIndex = closedBelowByRegion[index];
      regions
          .get(index)
          .reportedResults
          .removeIf(result -> result.key().setpointIndex() < closedBelowIndex);
    }
  }

  /**
   * Sends the changes, unless the previous report has no receipt. That one is then repeated if it
   * may have been lost. The progress of every region must be set as of {@code appliedIndex}.
   *
   * @return whether the changes were sent
   */
  public boolean sendReport(long appliedIndex) {
    boolean isNew = outstandingReport == null;
    long nowNanos = environment.getMonotonicNanos();
    if (leader == null || (!isNew && nowNanos - sentNanos < RECEIPT_TIMEOUT_NANOS)) {
      return false;
    }
    if (outstandingReport == null) {
      outstandingReport = createReport(appliedIndex);
    }
    sentNanos = nowNanos;
    environment.send(leader, outstandingReport);
    return isNew;
  }

  private GatewayReport createReport(long appliedIndex) {
    List<OffsetValues.Delta> rosters = new ArrayList<>();
    List<OffsetValues.Delta> limits = new ArrayList<>();
    List<OffsetValues.Delta> steadyOffsets = new ArrayList<>();
    List<RegionSummary> summaries = new ArrayList<>();
    List<GatewayReport.OwnUse> ownUse = new ArrayList<>();
    List<Result> results = new ArrayList<>();
    List<RegionProgress> progress = new ArrayList<>();
    for (int regionIndex : changedRegions.stream().toArray()) {
      Region region = regions.get(regionIndex);
      region.previousOffsets = region.roster.reported.offsets();
      region.rosterSequence = sequence + 1;
      region.roster.addDelta(regionIndex, rosters);
      region.limits.addDelta(regionIndex, limits);
      region.steadyOffsets.addDelta(regionIndex, steadyOffsets);
      if (region.hasNewSummary && region.summary != null) {
        summaries.add(region.summary);
      }
      if (!region.unreportedOwnUse.isEmpty()) {
        ownUse.add(
            new GatewayReport.OwnUse(
                regionIndex,
                region.unreportedOwnUse.keySet().toIntArray(),
                region.unreportedOwnUse.values().toIntArray()));
        region.unreportedOwnUse = new Int2IntOpenHashMap(0);
      }
      if (region.hasNewProgress) {
        progress.add(new RegionProgress(regionIndex, region.openIndex, region.missedIndex));
      }
      for (Result result : region.unreportedResults) {
        results.add(result);
        region.reportedResults.add(result);
      }
      region.unreportedResults.clear();
      region.hasNewSummary = false;
      region.hasNewProgress = false;
    }
    int[] requestedIndexes = requestedRegions.stream().toArray();
    changedRegions.clear();
    requestedRegions.clear();
    return new GatewayReport(
        incarnation,
        feedId,
        ++sequence,
        appliedIndex,
        rosters,
        requestedIndexes,
        limits,
        steadyOffsets,
        summaries,
        ownUse,
        results,
        progress);
  }

  private Region changeRegion(int regionIndex) {
    changedRegions.set(regionIndex);
    return getRegion(regionIndex);
  }

  private Region getRegion(int regionIndex) {
    while (regions.size() <= regionIndex) {
      regions.add(new Region());
    }
    return regions.get(regionIndex);
  }
}
