package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.fleet.RatingHistory;
import com.rubicell.dispatch.query.EventChunk;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizeLimitsTest {
  @Test
  void refusesSetpointsThatExceedOneEntry() {
    // 2,000,000 batteries, of which 600,000 are retired, with eight different points.
    var random = new SplittableRandom(1);
    byte[] column =
        IntColumn.encode(
            IntStream.range(0, 50_000)
                .map(_ -> random.nextInt(10) < 3 ? 0 : random.nextInt(100_000))
                .toArray());
    assertTrue(40L * 8 * column.length > JournalReplica.MAX_PAYLOAD_BYTES);
    assertTrue(
        SizeLimits.findSetpointExcess(createSplits(40, 8, column), _ -> 100_000).isPresent());
    assertEquals(
        Optional.empty(), SizeLimits.findSetpointExcess(createSplits(20, 8, column), _ -> 100_000));
  }

  @Test
  void refusesAProfileWhoseResplitMightNotFitButNeverAConstantLevel() {
    byte[] column = IntColumn.encode(new int[ReadingBatch.MAX_BATTERY_COUNT]);
    assertTrue(SizeLimits.findSetpointExcess(createSplits(1, 2, column), _ -> 100_000).isPresent());
    assertEquals(
        Optional.empty(), SizeLimits.findSetpointExcess(createSplits(1, 1, column), _ -> 100_000));
  }

  /** Two columns of 32 bits would fit, but eight of 18 bits do not. */
  @Test
  void refusesARampWhoseResplitMightNotFitWithFurtherPoints() {
    List<RegionSplit> ramp = createSplits(1, 2, IntColumn.encode(new int[2_000_000]));
    assertTrue(SizeLimits.findSetpointExcess(ramp, _ -> 100_000).isPresent());
    assertEquals(Optional.empty(), SizeLimits.findSetpointExcess(ramp, _ -> 11_500));
  }

  @Test
  void givesTheSpaceOfAStagedImportUpFromTheOldestEvents() {
    var state = new DispatchState(DispatchFixture.SETTINGS);
    var event = new DispatchEvent.StatementPublished(new StatementDigest(7, 0, 1, Digest.ZERO));
    for (int index = 1; index <= 3 * EventChunk.MAX_EVENT_COUNT; index++) {
      state.getEvents().addEvent(index, 0, event);
    }
    // Sharing one payload stages 1,798 MB without allocating them. A chunk takes about 1 MB.
    byte[] payload = new byte[1_000_000];
    int partCount = (int) (SizeLimits.SHARED_SNAPSHOT_BYTES / payload.length) - 2;
    int acceptedCount = 0;
    for (int index = 0; index < partCount; index++) {
      var part =
          new FleetImportPart(
              "administrator:test",
              1,
              index,
              partCount,
              Optional.empty(),
              false,
              DispatchFixture.createRows("north", 1));
      acceptedCount += EntryValidator.findImportError(state, part).isEmpty() ? 1 : 0;
      state.getImports().applyPart(part, payload);
      state.limitSnapshotSize(part, 0);
    }
    assertTrue(state.getEvents().getExpiredIndex() > 0);
    assertEquals(1, state.getEvents().listLatestEvents(1).size());
    assertTrue(acceptedCount > 500 && acceptedCount < 750, "accepted parts: " + acceptedCount);
  }

  @Test
  void countsFormerRatingsInTheSnapshotAndBoundsThemUntilTheyExpire() {
    var state = new DispatchState(DispatchFixture.SETTINGS);
    var battery = new Enrolment.Battery("north-0", 0, 0, DispatchFixture.RATING);
    state.getFleet().applyEnrolment(new Enrolment("", 0, List.of("north"), 0, List.of(battery)));
    long initialEventBytes = SizeLimits.computeEventBytes(state);
    var part =
        new FleetImportPart(
            "", 1, 0, 1, Optional.empty(), true, DispatchFixture.createRows("north", 1));
    for (int count = 0; count < RatingHistory.MAX_CHANGE_COUNT; count++) {
      assertEquals(Optional.empty(), EntryValidator.findImportError(state, part));
      var rating = new BatteryRating(1, count, 1, "");
      state.applyRatingChange(1_000L * count, new RatingChange("", new int[1], List.of(rating)));
    }

    assertTrue(
        SizeLimits.computeEventBytes(state)
            < initialEventBytes - 12L * RatingHistory.MAX_CHANGE_COUNT);
    assertTrue(
        EntryValidator.findImportError(state, part).toString().contains("changed 10000 times"));
    state.limitSnapshotSize(part, 1_000L * (EnrolmentView.CORRECTION_HORIZON_SECONDS + 1));
    assertEquals(Optional.empty(), EntryValidator.findImportError(state, part));
  }

  private static List<RegionSplit> createSplits(int regionCount, int columnCount, byte[] column) {
    return Collections.nCopies(
        regionCount,
        new RegionSplit(0, new long[8], new byte[8], Collections.nCopies(columnCount, column)));
  }
}
