package com.rubicell.model.battery;

import static com.rubicell.model.battery.ProtocolLimits.MAX_SAFE_INTEGER;
import static com.rubicell.model.battery.ProtocolLimits.MAX_SLOT_COUNT;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Decodes valid binary statuses, readings and confirmations at fixed offsets, without an
 * allocation. {@link PayloadDecoder} defines the records, and takes over at any other. See
 * journal/hub-cost.md.
 */
final class FrequentReports {
  private static final VarHandle CHAR = createView(char[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private static final int STATUS = RecordType.STATUS.ordinal();
  private static final int EXTENDED_STATUS = RecordType.EXTENDED_STATUS.ordinal();
  private static final int READING = RecordType.READING.ordinal();
  private static final int NAMED_READING = RecordType.NAMED_READING.ordinal();
  private static final int CONFIRMATION = RecordType.CONFIRMATION.ordinal();
  private static final ConfirmationResult[] RESULTS = ConfirmationResult.values();

  // The lengths include the type, and that of a reading excludes its battery id.
  private static final int STATUS_BYTES = 23;
  private static final int EXTENDED_STATUS_BYTES = 35;
  private static final int READING_BYTES = 19;
  private static final int CONFIRMATION_BYTES = 28;

  private FrequentReports() {}

  /** Passes the record at {@code start} to {@code handler}, and returns its length or else 0. */
  static int decodeRecord(byte[] bytes, int start, int limit, ReportHandler handler) {
    int length = limit - start;
    if (length < READING_BYTES) {
      return 0;
    }
    int type = bytes[start];
    if (type == EXTENDED_STATUS || type == STATUS) {
      return decodeStatus(bytes, start, length, type == EXTENDED_STATUS, handler);
    }
    if (type == NAMED_READING || type == READING) {
      return decodeReading(bytes, start, length, type == NAMED_READING, handler);
    }
    return type == CONFIRMATION && length >= CONFIRMATION_BYTES
        ? decodeConfirmation(bytes, start, handler)
        : 0;
  }

  private static int decodeStatus(
      byte[] bytes, int start, int maxLength, boolean isExtended, ReportHandler handler) {
    int length = isExtended ? EXTENDED_STATUS_BYTES : STATUS_BYTES;
    if (length > maxLength) {
      return 0;
    }
    int slot = (char) CHAR.get(bytes, start + 1);
    long bootId = (long) LONG.get(bytes, start + 3);
    long uptimeMillis = (long) LONG.get(bytes, start + 11);
    int chargeWattHours = (int) INT.get(bytes, start + 19);
    int maxChargeWatts = isExtended ? (int) INT.get(bytes, start + 23) : Integer.MAX_VALUE;
    int maxDischargeWatts = isExtended ? (int) INT.get(bytes, start + 27) : Integer.MAX_VALUE;
    int features = isExtended ? (int) INT.get(bytes, start + 31) : 0;
    if (slot >= MAX_SLOT_COUNT
        || !isSafeAndNonNegative(uptimeMillis)
        || (chargeWattHours | maxChargeWatts | maxDischargeWatts | features) < 0) {
      return 0;
    }
    handler.handleStatus(
        slot,
        bootId,
        uptimeMillis,
        chargeWattHours,
        StatusExtension.of(maxChargeWatts, maxDischargeWatts, features));
    return length;
  }

  private static int decodeReading(
      byte[] bytes, int start, int maxLength, boolean isNamed, ReportHandler handler) {
    int slotOrIdLength = (char) CHAR.get(bytes, start + 1);
    int idLength = isNamed ? slotOrIdLength : 0;
    if (READING_BYTES + idLength > maxLength
        || !(isNamed
            ? ProtocolLimits.isBatteryId(bytes, start + 3, idLength)
            : slotOrIdLength < MAX_SLOT_COUNT)) {
      return 0;
    }
    long second = Integer.toUnsignedLong((int) INT.get(bytes, start + idLength + 3));
    int energyJoules = (int) INT.get(bytes, start + idLength + 7);
    long instructionIndex = (long) LONG.get(bytes, start + idLength + 11);
    if (instructionIndex > MAX_SAFE_INTEGER) {
      return 0;
    }
    if (isNamed) {
      handler.handleNamedReading(
          bytes, start + 3, idLength, second, energyJoules, instructionIndex);
    } else {
      handler.handleReading(slotOrIdLength, second, energyJoules, instructionIndex);
    }
    return READING_BYTES + idLength;
  }

  private static int decodeConfirmation(byte[] bytes, int start, ReportHandler handler) {
    int slot = (char) CHAR.get(bytes, start + 1);
    long bootId = (long) LONG.get(bytes, start + 3);
    long setpointIndex = (long) LONG.get(bytes, start + 11);
    long deadlineMillis = (long) LONG.get(bytes, start + 19);
    int result = Byte.toUnsignedInt(bytes[start + 27]);
    if (slot >= MAX_SLOT_COUNT
        || !isSafeAndNonNegative(setpointIndex | deadlineMillis)
        || result >= RESULTS.length) {
      return 0;
    }
    handler.handleConfirmation(slot, bootId, setpointIndex, deadlineMillis, RESULTS[result]);
    return CONFIRMATION_BYTES;
  }

  private static boolean isSafeAndNonNegative(long value) {
    return (value & ~MAX_SAFE_INTEGER) == 0;
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
