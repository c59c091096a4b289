package com.rubicell.model.battery;

/** Encodes the records that a battery or hub sends. {@link ReportHandler} describes them. */
public final class ReportWriter extends PayloadWriter {
  public ReportWriter(PayloadFormat format) {
    super(format);
  }

  public void writeStatus(int slot, long bootId, long uptimeMillis, int stateOfChargeWattHours) {
    writeStatus(slot, bootId, uptimeMillis, stateOfChargeWattHours, StatusExtension.NONE);
  }

  public void writeStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    boolean isExtended = !extension.equals(StatusExtension.NONE);
    fields.beginRecordForSlot(isExtended ? RecordType.EXTENDED_STATUS : RecordType.STATUS, slot);
    fields.writeInteger("boot_id", Long.BYTES, bootId);
    fields.writeInteger("uptime_ms", Long.BYTES, uptimeMillis);
    fields.writeInteger("soc_wh", Integer.BYTES, stateOfChargeWattHours);
    if (isExtended) {
      fields.writeInteger("max_charge_w", Integer.BYTES, extension.maxChargeWatts());
      fields.writeInteger("max_discharge_w", Integer.BYTES, extension.maxDischargeWatts());
      fields.writeInteger("features", Integer.BYTES, extension.features());
    }
    fields.endRecord();
  }

  public void writeReading(int slot, long second, int energyJoules, long instructionIndex) {
    fields.beginRecordForSlot(RecordType.READING, slot);
    writeMeasurement(second, energyJoules, instructionIndex);
  }

  public void writeNamedReading(
      byte[] batteryId,
      int offset,
      int length,
      long second,
      int energyJoules,
      long instructionIndex) {
    fields.beginRecord(RecordType.NAMED_READING);
    fields.writeText("battery_id", batteryId, offset, length);
    writeMeasurement(second, energyJoules, instructionIndex);
  }

  private void writeMeasurement(long second, int energyJoules, long instructionIndex) {
    fields.writeInteger("second", Integer.BYTES, second);
    fields.writeInteger("energy_j", Integer.BYTES, energyJoules);
    fields.writeInteger("instruction_index", Long.BYTES, instructionIndex);
    fields.endRecord();
  }

  public void writeConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    fields.beginRecordForSlot(RecordType.CONFIRMATION, slot);
    fields.writeInteger("boot_id", Long.BYTES, bootId);
    fields.writeInteger("setpoint_index", Long.BYTES, setpointIndex);
    fields.writeInteger("deadline_ms", Long.BYTES, deadlineUptimeMillis);
    fields.writeEnum("result", result);
    fields.endRecord();
  }

  public void writeCreditRequest(int readingCount) {
    fields.beginRecord(RecordType.CREDIT_REQUEST);
    fields.writeInteger("reading_count", Integer.BYTES, readingCount);
    fields.endRecord();
  }

  public void writeAttach(int slot, String batteryId) {
    fields.beginRecordForSlot(RecordType.ATTACH, slot);
    fields.writeText("battery_id", batteryId);
    fields.endRecord();
  }

  public void writeDetach(int slot) {
    fields.beginRecordForSlot(RecordType.DETACH, slot);
    fields.endRecord();
  }
}
