package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.Locale;

/** Why an instruction was refused. The ordinal is journaled, so new reasons go last. */
public enum RefusalReason {
  INSUFFICIENT_CAPACITY(true),
  UNKNOWN_REGION(true),
  EXPIRED(true),
  ISSUED_IN_FUTURE(true),
  OUT_OF_ORDER(true),
  /** The id already has an entry with other content. */
  ID_CONFLICT(true),
  NO_QUORUM(false),
  OVERLOADED(false),
  INVALID(false),
  /** Settlement could not carry the instruction beside the unexpired ones. */
  TOO_MANY_UNEXPIRED(true),
  /** A cancellation names an id that has no outcome. */
  UNKNOWN_INSTRUCTION(true),
  /** The ruleset in force cannot settle a cancellation. */
  UNSUPPORTED_BY_RULESET(true),
  /** A region has no bid and offer prices for a period under {@code gb-balancing}. */
  MISSING_PRICES(true),
  /** The setpoints do not fit in one journal entry. */
  TOO_MANY_SETPOINTS(true),
  /** A request that it must follow had no outcome in time. */
  @Since(6)
  PREDECESSOR_MISSING(false);

  private final boolean isFinal;

  RefusalReason(boolean isFinal) {
    this.isFinal = isFinal;
  }

  /**
   * Returns true if the request can never take effect, and false if only this attempt entered no
   * log.
   */
  public boolean isFinal() {
    return isFinal;
  }

  /** Returns the name used in JSON, such as {@code no_quorum}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
