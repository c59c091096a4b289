package com.rubicell.model.battery;

import static com.rubicell.model.battery.ProtocolLimits.BATTERY_ID;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decodes payloads. A handler sees only complete, valid records. The first invalid record throws
 * {@link FormatException}, after the records before it have been handled.
 */
public final class PayloadDecoder {
  private static final List<ConfirmationResult> RESULTS = List.of(ConfirmationResult.values());

  /** A reading's binary code, or its JSON type or a field, which may be misspelled or escaped. */
  private static final Pattern READING_MARKER =
      Pattern.compile("\\x01|\\x11|reading|second|energy|\\\\u", Pattern.CASE_INSENSITIVE);

  private PayloadDecoder() {}

  /** Returns false only if an invalid payload holds no reading in either format. */
  public static boolean mayContainReading(ByteBuffer payload) {
    return READING_MARKER.matcher(StandardCharsets.ISO_8859_1.decode(payload)).find();
  }

  public static void decodeReports(
      PayloadFormat format, byte[] bytes, int offset, int length, ReportHandler handler) {
    int position = offset;
    int limit = offset + length;
    int recordCount = 0;
    while (format == PayloadFormat.BINARY) {
      int recordLength = FrequentReports.decodeRecord(bytes, position, limit, handler);
      position += recordLength;
      if (position == limit) {
        return;
      }
      if (recordLength == 0) {
        break;
      }
      recordCount++;
    }
    FieldReader fields = format.createReader(bytes, position, limit - position);
    fields.recordNumber = recordCount;
    decodeReports(fields, handler);
  }

  static void decodeReports(FieldReader fields, ReportHandler handler) {
    while (fields.hasRecord()) {
      RecordType type = fields.beginRecord();
      switch (type) {
        case STATUS, EXTENDED_STATUS -> decodeStatus(type, fields, handler);
        case READING, NAMED_READING -> decodeReading(type, fields, handler);
        case CONFIRMATION -> decodeConfirmation(fields, handler);
        case CREDIT_REQUEST -> handler.handleCreditRequest(decodeReadingCount(fields));
        case ATTACH -> decodeAttach(fields, handler);
        case DETACH -> handler.handleDetach(decodeSlot(fields));
        default ->
            throw fields.createError("only a gateway sends type " + FieldReader.getLabel(type));
      }
    }
  }

  /** Decodes commands and replies. Each setpoint is decoded into {@code setpoint}. */
  public static void decodeCommands(
      PayloadFormat format,
      byte[] bytes,
      int offset,
      int length,
      MutableSetpoint setpoint,
      CommandHandler handler) {
    FieldReader fields = format.createReader(bytes, offset, length);
    while (fields.hasRecord()) {
      RecordType type = fields.beginRecord();
      switch (type) {
        case SETPOINT -> decodeSetpoint(fields, setpoint, handler);
        case RENEWAL -> {
          int slot = fields.readSlot();
          LeaseRenewal renewal = readLease(fields);
          fields.endRecord();
          handler.handleRenewal(slot, renewal);
        }
        case CONTINUATION -> decodeContinuation(fields, handler);
        case TIME -> {
          long unixMillis = fields.readNonNegativeLong("unix_ms");
          fields.endRecord();
          handler.handleTime(unixMillis);
        }
        case CREDIT -> handler.handleCredit(decodeReadingCount(fields));
        case FAILOVER -> handler.handleFailover();
        case ATTACHED -> handler.handleAttached(decodeSlot(fields));
        case DETACHED -> handler.handleDetached(fields.readSlot(), readLastText(fields, "reason"));
        case READING_REFUSED ->
            handler.handleReadingRefused(
                fields.readSlot(), readSecond(fields), readLastText(fields, "reason"));
        case NAMED_READING_REFUSED ->
            handler.handleNamedReadingRefused(
                fields.readText("battery_id"), readSecond(fields), readLastText(fields, "reason"));
        case ERROR -> handler.handleError(readLastText(fields, "message"));
        default ->
            throw fields.createError("a gateway never sends type " + FieldReader.getLabel(type));
      }
    }
  }

  private static void decodeStatus(RecordType type, FieldReader fields, ReportHandler handler) {
    int slot = fields.readSlot();
    long bootId = fields.readBootId();
    long uptimeMillis = fields.readNonNegativeLong("uptime_ms");
    int stateOfChargeWattHours = fields.readNonNegativeInt("soc_wh");
    StatusExtension extension =
        type == RecordType.STATUS
            ? StatusExtension.NONE
            : new StatusExtension(
                fields.readNonNegativeInt("max_charge_w"),
                fields.readNonNegativeInt("max_discharge_w"),
                fields.readNonNegativeInt("features"));
    fields.endRecord();
    handler.handleStatus(slot, bootId, uptimeMillis, stateOfChargeWattHours, extension);
  }

  private static void decodeReading(RecordType type, FieldReader fields, ReportHandler handler) {
    int slot = 0;
    if (type == RecordType.READING) {
      slot = fields.readSlot();
    } else {
      readBatteryId(fields);
    }
    long second = readSecond(fields);
    int energyJoules = fields.readSignedInt("energy_j");
    // A negative index gets this reading refused, and blocks no other.
    long instructionIndex =
        fields.readInteger(
            "instruction_index", Long.BYTES, Long.MIN_VALUE, ProtocolLimits.MAX_SAFE_INTEGER);
    fields.endRecord();
    if (type == RecordType.READING) {
      handler.handleReading(slot, second, energyJoules, instructionIndex);
    } else {
      handler.handleNamedReading(
          fields.textBytes,
          fields.textOffset,
          fields.textLength,
          second,
          energyJoules,
          instructionIndex);
    }
  }

  private static void decodeConfirmation(FieldReader fields, ReportHandler handler) {
    int slot = fields.readSlot();
    long bootId = fields.readBootId();
    long setpointIndex = fields.readNonNegativeLong("setpoint_index");
    long deadlineUptimeMillis = fields.readSignedLong("deadline_ms");
    ConfirmationResult result = fields.readEnum("result", RESULTS);
    fields.endRecord();
    handler.handleConfirmation(slot, bootId, setpointIndex, deadlineUptimeMillis, result);
  }

  private static void decodeAttach(FieldReader fields, ReportHandler handler) {
    int slot = fields.readSlot();
    readBatteryId(fields);
    fields.endRecord();
    handler.handleAttach(slot, fields.decodeTextBytes());
  }

  private static void readBatteryId(FieldReader fields) {
    fields.readTextBytes("battery_id");
    if (!ProtocolLimits.isBatteryId(fields.textBytes, fields.textOffset, fields.textLength)) {
      throw fields.createError(
          "battery_id must match " + BATTERY_ID + ", but was " + fields.decodeTextBytes());
    }
  }

  private static void decodeSetpoint(
      FieldReader fields, MutableSetpoint setpoint, CommandHandler handler) {
    int slot = fields.readSlot();
    LeaseRenewal lease = readLease(fields);
    setpoint.setSource(
        lease.epoch(), lease.setpointIndex(), fields.readNonNegativeLong("instruction_index"));
    long applyByUptimeMillis = fields.readSignedLong("apply_by_ms");
    long startUptimeMillis = fields.readSignedLong("start_ms");
    setpoint.setTimes(
        lease.bootId(), startUptimeMillis, applyByUptimeMillis, lease.holdUntilUptimeMillis());
    fields.readProfile(setpoint);
    fields.endRecord();
    handler.handleSetpoint(slot, setpoint);
  }

  private static void decodeContinuation(FieldReader fields, CommandHandler handler) {
    int slot = fields.readSlot();
    var continuation =
        new Continuation(
            readLease(fields),
            fields.readNonNegativeLong("next_setpoint_index"),
            fields.readNonNegativeLong("instruction_index"),
            fields.readSignedLong("end_ms"));
    fields.endRecord();
    handler.handleContinuation(slot, continuation);
  }

  private static LeaseRenewal readLease(FieldReader fields) {
    return new LeaseRenewal(
        fields.readBootId(),
        fields.readNonNegativeInt("epoch"),
        fields.readNonNegativeLong("setpoint_index"),
        fields.readSignedLong("hold_until_ms"));
  }

  private static int decodeSlot(FieldReader fields) {
    int slot = fields.readSlot();
    fields.endRecord();
    return slot;
  }

  private static int decodeReadingCount(FieldReader fields) {
    int readingCount = fields.readNonNegativeInt("reading_count");
    fields.endRecord();
    return readingCount;
  }

  private static long readSecond(FieldReader fields) {
    return fields.readInteger("second", Integer.BYTES, 0, ProtocolLimits.MAX_SECOND);
  }

  private static String readLastText(FieldReader fields, String name) {
    String text = fields.readText(name);
    fields.endRecord();
    return text;
  }
}
