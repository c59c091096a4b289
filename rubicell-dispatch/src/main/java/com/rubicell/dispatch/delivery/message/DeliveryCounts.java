package com.rubicell.dispatch.delivery.message;

/**
 * Numbers of committed setpoints by outcome.
 *
 * @param applied confirmed as applied by the battery
 * @param superseded replaced before it reached a dispatchable battery
 * @param undelivered never applied, because the battery was unreachable or the setpoint had ended
 * @param unconfirmed possibly applied: the battery did not answer, or its gateway failed
 * @param pending not yet decided
 * @param idle 0 W for a battery that was idle, so nothing was sent
 * @param continued the power that the battery had already confirmed, so no setpoint was sent
 */
public record DeliveryCounts(
    long applied,
    long superseded,
    long undelivered,
    long unconfirmed,
    long pending,
    long idle,
    long continued) {
  public static final DeliveryCounts ZERO = new DeliveryCounts(0, 0, 0, 0, 0, 0, 0);

  public DeliveryCounts add(DeliveryCounts other) {
    return new DeliveryCounts(
        applied + other.applied,
        superseded + other.superseded,
        undelivered + other.undelivered,
        unconfirmed + other.unconfirmed,
        pending + other.pending,
        idle + other.idle,
        continued + other.continued);
  }
}
