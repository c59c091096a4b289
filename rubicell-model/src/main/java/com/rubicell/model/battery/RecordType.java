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
  FAILOVER
}
