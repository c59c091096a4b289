package com.rubicell.gateway;

import com.rubicell.metering.ReadingColumns;
import com.rubicell.metering.quarantine.QuarantineKey;
import com.rubicell.metering.quarantine.QuarantinedReadings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A message of which some readings could not be submitted when it arrived. */
final class HeldMessage {
  /** A message occupies about as much memory as this many readings. */
  private static final int OVERHEAD_READING_COUNT = 32;

  final DeviceConnection connection;
  final int packetId;
  final boolean isBacklog;
  final long arrivalMillis;

  /** A reading of a later second was early when it arrived, and keeps that rank. */
  final long lastDueSecond;

  /** The readings that still wait, each with its battery number in place of its battery index. */
  ReadingColumns readings = new ReadingColumns();

  /** Whether the message has timed out, and stays held because its client cannot be told. */
  boolean isOverdue;

  /** Why a waiting reading cannot be taken until the fleet changes, if there is such a one. */
  @Nullable Rejection enrolmentRejection;

  /** Whether {@link #readings} have been sent to the quarantine, which may have had no room. */
  boolean isOfferedToQuarantine;

  /** Set once a reading has been dropped. */
  @Nullable Rejection rejection;

  /** The submissions of this message's readings that are not yet committed. */
  int pendingSubmissionCount = 1;

  HeldMessage(
      DeviceConnection connection,
      int packetId,
      boolean isBacklog,
      long nowMillis,
      long lastDueSecond) {
    this.connection = connection;
    this.packetId = packetId;
    this.isBacklog = isBacklog;
    this.arrivalMillis = nowMillis;
    this.lastDueSecond = lastDueSecond;
  }

  /** Returns the memory that the message occupies, in readings. */
  int computeSize() {
    return readings.getReadingCount() + OVERHEAD_READING_COUNT;
  }

  /** Returns a copy of the waiting readings of a hub's message. */
  List<QuarantinedReadings> groupReadingsByBattery() {
    Device hub = connection.getDevice();
    HubBatteries batteries = Objects.requireNonNull(hub.hubBatteries);
    var groupByNumber = new TreeMap<Integer, QuarantinedReadings>();
    for (int row = 0; row < readings.getReadingCount(); row++) {
      groupByNumber
          .computeIfAbsent(
              readings.getBatteryIndex(row),
              number ->
                  new QuarantinedReadings(
                      new QuarantineKey(hub.identity.name(), batteries.getId(number)),
                      new ArrayList<>()))
          .readings()
          .add(
              new QuarantinedReadings.Reading(
                  readings.getSecond(row),
                  readings.getEnergyJoules(row),
                  readings.getInstructionIndex(row),
                  readings.getSecond(row) > lastDueSecond));
    }
    return List.copyOf(groupByNumber.values());
  }

  boolean isFinished() {
    return pendingSubmissionCount == 0 && readings.getReadingCount() == 0;
  }
}
