package com.rubicell.model.battery;

/** Encodes the records that a gateway sends. {@link CommandHandler} describes them. */
public final class CommandWriter extends PayloadWriter {
  public CommandWriter(PayloadFormat format) {
    super(format);
  }

  public void writeSetpoint(int slot, SetpointView setpoint) {
    fields.beginRecordForSlot(RecordType.SETPOINT, slot);
    writeLease(
        setpoint.bootId(),
        setpoint.epoch(),
        setpoint.setpointIndex(),
        setpoint.holdUntilUptimeMillis());
    fields.writeInteger("instruction_index", Long.BYTES, setpoint.instructionIndex());
    fields.writeInteger("apply_by_ms", Long.BYTES, setpoint.applyByUptimeMillis());
    fields.writeInteger("start_ms", Long.BYTES, setpoint.startUptimeMillis());
    fields.writeProfile(setpoint);
    fields.endRecord();
  }

  public void writeRenewal(int slot, LeaseRenewal renewal) {
    fields.beginRecordForSlot(RecordType.RENEWAL, slot);
    writeLease(renewal);
    fields.endRecord();
  }

  public void writeContinuation(int slot, Continuation continuation) {
    fields.beginRecordForSlot(RecordType.CONTINUATION, slot);
    writeLease(continuation.renewal());
    fields.writeInteger("next_setpoint_index", Long.BYTES, continuation.nextSetpointIndex());
    fields.writeInteger("instruction_index", Long.BYTES, continuation.instructionIndex());
    fields.writeInteger("end_ms", Long.BYTES, continuation.endUptimeMillis());
    fields.endRecord();
  }

  public void writeTime(long unixMillis) {
    fields.beginRecord(RecordType.TIME);
    fields.writeInteger("unix_ms", Long.BYTES, unixMillis);
    fields.endRecord();
  }

  public void writeCredit(int readingCount) {
    fields.beginRecord(RecordType.CREDIT);
    fields.writeInteger("reading_count", Integer.BYTES, readingCount);
    fields.endRecord();
  }

  public void writeFailover() {
    fields.beginRecord(RecordType.FAILOVER);
    fields.endRecord();
  }

  public void writeAttached(int slot) {
    fields.beginRecordForSlot(RecordType.ATTACHED, slot);
    fields.endRecord();
  }

  public void writeDetached(int slot, String reason) {
    fields.beginRecordForSlot(RecordType.DETACHED, slot);
    fields.writeText("reason", reason);
    fields.endRecord();
  }

  public void writeReadingRefused(int slot, long second, String reason) {
    fields.beginRecordForSlot(RecordType.READING_REFUSED, slot);
    writeRefusal(second, reason);
  }

  public void writeNamedReadingRefused(String batteryId, long second, String reason) {
    fields.beginRecord(RecordType.NAMED_READING_REFUSED);
    fields.writeText("battery_id", batteryId);
    writeRefusal(second, reason);
  }

  private void writeRefusal(long second, String reason) {
    fields.writeInteger("second", Integer.BYTES, second);
    fields.writeText("reason", reason);
    fields.endRecord();
  }

  public void writeError(String message) {
    fields.beginRecord(RecordType.ERROR);
    fields.writeText("message", message);
    fields.endRecord();
  }

  private void writeLease(LeaseRenewal renewal) {
    writeLease(
        renewal.bootId(),
        renewal.epoch(),
        renewal.setpointIndex(),
        renewal.holdUntilUptimeMillis());
  }

  private void writeLease(long bootId, int epoch, long setpointIndex, long holdUntilUptimeMillis) {
    fields.writeInteger("boot_id", Long.BYTES, bootId);
    fields.writeInteger("epoch", Integer.BYTES, epoch);
    fields.writeInteger("setpoint_index", Long.BYTES, setpointIndex);
    fields.writeInteger("hold_until_ms", Long.BYTES, holdUntilUptimeMillis);
  }
}
