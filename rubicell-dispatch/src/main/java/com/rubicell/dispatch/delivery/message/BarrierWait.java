package com.rubicell.dispatch.delivery.message;

import java.util.Optional;

/**
 * How long an instruction waited at the barrier, from its commit.
 *
 * @param holder what it last waited for; empty if the barrier was already clear
 */
public record BarrierWait(long micros, Optional<Holder> holder) {
  /**
   * The gateway that cleared the instruction last, or one that had not at the timeout.
   *
   * @param setpoint empty if the gateway had not reported on the instruction
   */
  public record Holder(int gatewayIndex, Optional<OlderSetpoint> setpoint) {}

  /**
   * A superseded setpoint that could still start.
   *
   * @param linkClass that of the battery with the latest deadline, or 0 if the gateway could still
   *     send one
   */
  public record OlderSetpoint(int regionIndex, int linkClass) {}
}
