package com.rubicell.metering;

/** Why a reading was neither taken nor refused. */
public enum ReadingDeferral {
  /** It looks invalid, but only by a rating or a clock that may be out of date. */
  UNDECIDED,
  /** Its shard's queue is full, or the shard has stopped committing. */
  SHARD_UNAVAILABLE
}
