package com.rubicell.consensus;

/** What a starting replica knows about the cluster that its log belongs to. */
public enum LogOrigin {
  /** No directory has this cluster's marker. The log must share an entry with its peers' logs. */
  UNKNOWN,

  /** Only the parent directory has the marker. The log may also be older than its peers' logs. */
  PRESUMED,

  /** The log's directory has the marker. The log only must not contradict its peers' logs. */
  MARKED
}
