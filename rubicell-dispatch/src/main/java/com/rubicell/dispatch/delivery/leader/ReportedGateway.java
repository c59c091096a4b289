package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.GatewayReport.RegionProgress;
import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sum of one gateway's reports to this leader. It belongs to the worker thread. */
final class ReportedGateway {
  /** What the gateway has reported of one region. */
  static final class Region {
    OffsetValues states = OffsetValues.EMPTY;
    OffsetValues limits = OffsetValues.EMPTY;
    OffsetValues steadyOffsets = OffsetValues.EMPTY;
    @Nullable RegionSummary summary;
    private long openIndex = RegionProgress.NO_OPEN_INDEX;

    /** Batteries that have left the roster, and got setpoints up to {@link #lastFormerIndex}. */
    private @Nullable IntOpenHashSet formerOffsets;

    private long lastFormerIndex;
  }

  final GatewayKey key;
  Service service = Service.NORMAL;
  boolean hasRecentSummaries = true;

  /** The first report holds all rosters. */
  boolean hasReported;

  long reportedIndex;

  private final long feedId;
  private final List<Region> regions = new ArrayList<>();

  /** The regions whose former batteries may still be in the node thread's rosters. */
  private final IntArrayList shrunkRegionIndexes = new IntArrayList();

  private List<RegionRoster> rosters = List.of();

  ReportedGateway(GatewayKey key, long feedId) {
    this.key = key;
    this.feedId = feedId;
  }

  Region getRegion(int regionIndex) {
    while (regions.size() <= regionIndex) {
      regions.add(new Region());
    }
    return regions.get(regionIndex);
  }

  /** Returns a list by region index that is never modified. It may lack the last regions. */
  List<RegionRoster> getRosters() {
    return rosters;
  }

  @SuppressWarnings("ReferenceEquality") // See OffsetValues.applyDelta.
  void applyRosters(List<OffsetValues.Delta> deltas) {
    List<RegionRoster> newRosters = rosters;
    for (OffsetValues.Delta delta : deltas) {
      Region region = getRegion(delta.regionIndex());
      int[] previousOffsets = region.states.offsets();
      region.states = region.states.applyDelta(delta);
      int[] offsets = region.states.offsets();
      if (offsets != previousOffsets) {
        newRosters = newRosters == rosters ? new ArrayList<>(rosters) : newRosters;
        while (newRosters.size() <= delta.regionIndex()) {
          newRosters.add(RegionRoster.EMPTY);
        }
        newRosters.set(delta.regionIndex(), new RegionRoster(offsets));
      }
      if (delta.removedOffsets().length > 0) {
        if (region.formerOffsets == null) {
          region.formerOffsets = new IntOpenHashSet();
        }
        region.formerOffsets.addAll(IntArrayList.wrap(delta.removedOffsets()));
        region.lastFormerIndex = Long.MAX_VALUE;
        shrunkRegionIndexes.add(delta.regionIndex());
      }
    }
    rosters = newRosters;
  }

  /** Returns whether {@link #recordRostersInUse} is due. */
  boolean hasShrunkRosters() {
    return !shrunkRegionIndexes.isEmpty();
  }

  /** Records that entries after {@code appliedIndex} are sent by the present rosters. */
  void recordRostersInUse(long appliedIndex) {
    shrunkRegionIndexes.forEach(index -> regions.get(index).lastFormerIndex = appliedIndex);
    shrunkRegionIndexes.clear();
  }

  void applyProgress(RegionProgress progress) {
    Region region = getRegion(progress.regionIndex());
    region.openIndex = progress.openIndex();
    if (hasFinalResult(new DeliveryKey(progress.regionIndex(), region.lastFormerIndex))) {
      region.formerOffsets = null;
    }
  }

  boolean hasFinalResult(DeliveryKey delivery) {
    return delivery.setpointIndex() <= reportedIndex
        && delivery.setpointIndex() < getRegion(delivery.regionIndex()).openIndex;
  }

  /** Adds the batteries outside the present roster that may have had the delivery's setpoints. */
  void addFormerRecipients(OpenDelivery delivery, BitSet offsets) {
    Region region = getRegion(delivery.key().regionIndex());
    if (delivery.key().setpointIndex() <= feedId) {
      // An earlier leader may have sent the setpoints, for rosters that this one has never seen.
      offsets.set(0, delivery.batteryCount());
    } else if (region.formerOffsets != null
        && delivery.key().setpointIndex() <= region.lastFormerIndex) {
      region.formerOffsets.forEach((int offset) -> offsets.set(offset));
    }
  }
}
