package com.rubicell.protocol;

/**
 * Selects one of two connections between a pair of nodes, so small messages never queue behind
 * payloads.
 */
public enum Lane {
  CONTROL,
  BULK
}
