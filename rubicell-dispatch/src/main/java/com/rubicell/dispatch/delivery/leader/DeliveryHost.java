package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.BitSet;
import java.util.Optional;

/**
 * The part of the dispatch state machine that {@link DeliveryCoordinator} uses. All of it is
 * committed state.
 */
public interface DeliveryHost {
  /** Returns the battery's enrolment, or nothing if it is unknown or retired. */
  Optional<BatteryEnrolment> findBattery(String batteryId);

  BatteryEnrolment getEnrolment(int batteryIndex);

  ShardMap getShardMap();

  int getRegionCount();

  /** Returns the length of the region's columns, including offsets that batteries have left. */
  int getBatteryCount(int regionIndex);

  /**
   * Returns the journaled availability states by offset, without copying. The array may have spare
   * capacity.
   */
  byte[] getAvailability(int regionIndex);

  /** Returns the journaled power limits by offset, in the same way. */
  byte[] getPowerLimits(int regionIndex);

  /** Returns the journaled own use, without copying. */
  OwnUseTable getOwnUse(int regionIndex);

  /** Returns the offsets whose state is neither offline nor slow link, without copying. */
  BitSet getReachableOffsets(int regionIndex);

  /** Returns the offsets whose batteries have moved or retired, without copying. */
  BitSet getVacatedOffsets(int regionIndex);

  boolean hasLevelInForce(int regionIndex, long timeMillis);

  /** Receives each provisional or final record of {@code delivery}. */
  void handleDeliveryRecord(OpenDelivery delivery, SparseDeliveryEntry.Region record);

  /** Adds the final counts of one region of the instruction, or of one of its re-splits. */
  void addClosedDelivery(long instructionIndex, DeliveryCounts counts);
}
