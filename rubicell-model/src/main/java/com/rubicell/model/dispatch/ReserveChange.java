package com.rubicell.model.dispatch;

/** Sets the energy that each battery keeps for its owner, and that no split may export. */
public record ReserveChange(String caller, int[] batteryIndexes, int[] reserveWattHours)
    implements DispatchEntry {
  public ReserveChange {
    Fields.requireEqual("reserveWattHours.length", reserveWattHours.length, batteryIndexes.length);
  }
}
