package com.rubicell.consensus;

/** The last entry of a log. Of two logs, the one with the greater position is more up to date. */
public record LogPosition(long term, long index) {
  boolean isAfter(LogPosition other) {
    return term != other.term ? term > other.term : index > other.index;
  }
}
