package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.ZoneChange;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Limits a tenth of a fleet's zones and opts 2% of its batteries out, without a journal. */
public final class EveningRestrictions {
  private static final EntryHeader HEADER =
      new EntryHeader(0, 1, 1, 0, 0, EntryHeader.NO_PERIOD, 0, Digest.ZERO, Digest.ZERO);
  private static final long END_MILLIS = 48 * 3_600_000L;

  private final DispatchState state;
  private final RestrictionAddition addition;

  /** Battery {@code i} must be in region {@code i} modulo the number of regions. */
  public EveningRestrictions(DispatchState state, int zoneCount) {
    this.state = state;
    Fleet fleet = state.getFleet();
    int usedZoneCount = Math.ceilDiv(zoneCount, fleet.getRegionCount()) * fleet.getRegionCount();
    int[] indexes = IntStream.range(0, fleet.getBatteryCount()).toArray();
    fleet
.applyZoneChange(
            new ZoneChange(
                "",
                indexes,
                IntStream.of(indexes).mapToObj(i -> "zone-" + i % usedZoneCount).toList()));
    List<Restriction> restrictions = new ArrayList<>();
    for (int zone = 0; zone < usedZoneCount / 10; zone++) {
      restrictions.add(
          createRestriction("zone-" + zone, List.of(), 2_000 * (indexes.length / usedZoneCount)));
    }
    for (int index = 0; index < indexes.length; index += 49) {
      restrictions.add(createRestriction("", List.of(fleet.getBattery(index).batteryId()), 0));
    }
    addition = new RestrictionAddition("", restrictions);
  }

  /** Applies the restrictions to a ledger of their own. */
  public RestrictionLedger createLedger() {
    var ledger = new RestrictionLedger(state.getFleet(), RestrictionLedger.Snapshot.EMPTY);
    ledger.applyAddition(HEADER, addition);
    return ledger;
  }

  public void applyRestrictions() {
    state.getRestrictions().applyAddition(HEADER, addition);
    proposeShares().forEach(state.getRestrictions().getShares()::applyShares);
  }

  /** Derives the restrictions of every region anew, as a leader does after a change. */
  public List<RegionRestrictions> deriveRegions() {
    state.getRestrictions().handleDepartures(new int[0]);
    return IntStream.range(0, state.getRegionCount())
        .mapToObj(state.getRestrictions()::getRegion)
        .toList();
  }

  /** Examines every limited zone, as the leader does at least each minute. */
  public List<ZoneShares> proposeShares() {
    List<ZoneShares> proposals = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < state.getRegionCount(); regionIndex++) {
      var zones = state.getRestrictions().getRegion(regionIndex).listLimitedZones(0);
      proposals.addAll(new SharePlanner(state, regionIndex, zones, 0).proposeShares());
    }
    return proposals;
  }

  private static Restriction createRestriction(String zoneId, List<String> batteryIds, int watts) {
    return new Restriction(
        zoneId + String.join("", batteryIds),
        zoneId,
        batteryIds,
        Optional.empty(),
        END_MILLIS,
        Optional.of(watts),
        Optional.of(watts),
        Optional.empty());
  }
}
