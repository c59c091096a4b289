package com.rubicell.model.dispatch;

import java.util.List;

/** Gives battery {@code batteryIndexes[i]} the rating {@code ratings.get(i)} at once. */
public record RatingChange(String caller, int[] batteryIndexes, List<BatteryRating> ratings)
    implements DispatchEntry {
  public RatingChange {
    Fields.requireEqual("ratings.size", ratings.size(), batteryIndexes.length);
  }
}
