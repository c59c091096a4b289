package com.rubicell.metering;

/** What {@link ReadingUploader#addReading} has done with a reading. */
public enum ReadingOutcome {
  /** It is valid, and is uploaded until it is committed. */
  QUEUED,
  /** It is valid, but its shard's queue is full or the shard has stopped. Submit it again. */
  SHARD_UNAVAILABLE,
  /** It looks invalid, but only by a rating or a clock that may be out of date. Submit it again. */
  UNDECIDED,
  /** It is invalid, and the listener has been told why. */
  REFUSED
}
