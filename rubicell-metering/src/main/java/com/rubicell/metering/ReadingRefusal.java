package com.rubicell.metering;

import java.util.Locale;

/** Why a reading was not journaled. */
public enum ReadingRefusal {
  /** Its second is more than 15 hours ahead of journal time. */
  IN_FUTURE,
  /** Its second precedes the battery's enrolment or the start of settlement. */
  BEFORE_ENROLMENT,
  /** The battery was retired before its second. */
  AFTER_RETIREMENT,

  /** Its second is more than 28 months old. */
  PAST_CORRECTION_HORIZON,
  /** Its energy exceeds the battery's rated power by more than 10% and a meter step. */
  EXCEEDS_RATING,
  /** Its instruction index is negative. */
  INVALID_INSTRUCTION_INDEX;

  /** Returns the name used in replies to batteries, such as {@code in_future}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
