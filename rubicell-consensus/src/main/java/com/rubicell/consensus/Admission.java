package com.rubicell.consensus;

/** Whether a replica accepts new entries from clients, and the reason if it does not. */
public enum Admission {
  /** The replica is the leader and has capacity. */
  OPEN,
  /** The replica is not the leader, or is transferring its leadership. */
  NOT_LEADER,
  /** Too many bytes are appended but not yet applied. */
  OVERLOADED,
  /** The disk's free space is below the reserve. */
  DISK_FULL;

  /** Returns whether an entry may be appended that is entitled to the disk's reserve. */
  public boolean allowsReserve() {
    return this == OPEN || this == DISK_FULL;
  }
}
