package com.rubicell.model.battery;

/** The records of the battery protocol. The ordinal is the binary type code, so only append. */
enum RecordType {
  STATUS,
  READING,
  CONFIRMATION,
  CREDIT_REQUEST,
  ATTACH,
  DETACH,
  SETPOINT,
  RENEWAL,
  TIME,
  CREDIT,
  ATTACHED,
  DETACHED,
  READING_REFUSED,
  ERROR,
  EXTENDED_STATUS,
  CONTINUATION,
  FAILOVER,
  NAMED_READING,
  NAMED_READING_REFUSED;

  /**
   * Returns the {@code type} of the record in JSON. There a record that names its battery differs
   * from the one with a slot only by its {@code battery_id} field.
   */
  RecordType getJsonType() {
    return switch (this) {
      case NAMED_READING -> READING;
      case NAMED_READING_REFUSED -> READING_REFUSED;
      default -> this;
    };
  }
}
