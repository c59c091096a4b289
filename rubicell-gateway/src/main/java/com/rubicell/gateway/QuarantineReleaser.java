package com.rubicell.gateway;

import static com.rubicell.metering.EnrolmentView.CORRECTION_HORIZON_SECONDS;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.metering.ReadingOutcome;
import com.rubicell.metering.quarantine.QuarantineClient;
import com.rubicell.metering.quarantine.QuarantineKey;
import com.rubicell.metering.quarantine.QuarantinedReadings;
import com.rubicell.metering.quarantine.QuarantinedReadings.Reading;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Submits quarantined readings once their hub may report them, and then removes them. The hub need
 * not be connected. Any gateway may release the same readings, because each second counts once.
 */
final class QuarantineReleaser implements QuarantineClient.Listener {
  private final Gateway gateway;
  private final Long2ObjectMap<QuarantinedReadings> submittedByToken =
      new Long2ObjectOpenHashMap<>();
  private int pendingLookupCount;
  private int submissionCount;

  QuarantineReleaser(Gateway gateway) {
    this.gateway = gateway;
  }

  @Override
  public boolean isBusy() {
    return pendingLookupCount > 0 || !submittedByToken.isEmpty();
  }

  @Override
  public void handleListedReading(QuarantineKey key, Reading firstReading) {
    lookUpBattery(
        key,
        enrolment -> {
          if (isExpired(firstReading) || isDecidable(enrolment, key, firstReading)) {
            gateway.quarantine.requestReadings(key);
          }
        });
  }

  @Override
  public void handleRequestedReadings(QuarantinedReadings readings) {
    lookUpBattery(readings.key(), enrolment -> submitReadings(readings, enrolment));
  }

  void completeSubmission(long token) {
    QuarantinedReadings submitted = submittedByToken.remove(token);
    if (submitted != null && !submitted.readings().isEmpty()) {
      gateway.quarantine.removeReadings(submitted);
    }
  }

  /** Leaves the readings in the quarantine, so that their stalled shard holds up no other. */
  void abandonSubmission(long token) {
    submittedByToken.remove(token);
  }

  private void lookUpBattery(QuarantineKey key, Consumer<Optional<BatteryEnrolment>> callback) {
    if (gateway.delivery.lookUpBattery(
        key.batteryId(),
        enrolment -> {
          pendingLookupCount--;
          callback.accept(enrolment);
        })) {
      pendingLookupCount++;
    }
  }

  private void submitReadings(QuarantinedReadings stored, Optional<BatteryEnrolment> enrolment) {
    long token = gateway.submitter.beginRelease(submissionCount++);
    var resolved = new ArrayList<Reading>();
    for (Reading reading : stored.readings()) {
      if (isExpired(reading)
          || (isDecidable(enrolment, stored.key(), reading)
              && submitReading(enrolment.orElseThrow(), reading))) {
        resolved.add(reading);
      }
    }
    submittedByToken.put(token, new QuarantinedReadings(stored.key(), resolved));
    gateway.uploader.endSubmission();
  }

  /** Returns whether the reading is committed or finally refused once its submission completes. */
  private boolean submitReading(BatteryEnrolment enrolment, Reading reading) {
    ReadingOutcome outcome =
        gateway.uploader.addReading(
            enrolment,
            reading.second(),
            reading.energyJoules(),
            reading.instructionIndex(),
            reading.isEarly());
    return outcome == ReadingOutcome.QUEUED || outcome == ReadingOutcome.REFUSED;
  }

  private static boolean isDecidable(
      Optional<BatteryEnrolment> enrolment, QuarantineKey key, Reading reading) {
    return enrolment.isPresent() && enrolment.get().isDecidedForHub(key.hubId(), reading.second());
  }

  /** As for any refusal by date, this host's wall clock must agree with journal time. */
  private boolean isExpired(Reading reading) {
    long nowMillis =
        Math.min(gateway.delivery.getJournalTimeMillis(), gateway.getWallClockMillis());
    return reading.second() < nowMillis / 1000 - CORRECTION_HORIZON_SECONDS;
  }
}
