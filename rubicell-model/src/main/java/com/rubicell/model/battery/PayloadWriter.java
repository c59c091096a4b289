package com.rubicell.model.battery;

/** A reusable buffer that collects the records of one MQTT message. */
public abstract sealed class PayloadWriter permits ReportWriter, CommandWriter {
  final FieldWriter fields;
  private final PayloadFormat format;

  PayloadWriter(PayloadFormat format) {
    this.format = format;
    this.fields = format.createWriter();
  }

  public final PayloadFormat getFormat() {
    return format;
  }

  /** Returns the internal array, whose first {@link #getLength} bytes are the payload. */
  public final byte[] getBytes() {
    return fields.bytes;
  }

  public final int getLength() {
    return fields.length;
  }

  public final void clear() {
    fields.length = 0;
  }
}
