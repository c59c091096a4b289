package com.rubicell.protocol;

/**
 * Selects one of the connections between a pair of nodes, so small messages never queue behind
 * payloads.
 */
public enum Lane {
  CONTROL,
  BULK,
  /** Only for {@link Environment#renewKeepalive}. */
  KEEPALIVE
}
