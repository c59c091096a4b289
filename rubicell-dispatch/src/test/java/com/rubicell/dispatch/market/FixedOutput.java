package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/** Telemetry and instructions of region 0, which a test sets. No other region reports. */
final class FixedOutput implements OutputSource {
  final List<Span> spans = new ArrayList<>();
  final BitSet reserveHeldOffsets = new BitSet();
  OptionalLong releasedWatts = OptionalLong.empty();

  @Override
  public OptionalLong findReleasedWatts(int regionIndex) {
    return regionIndex == 0 ? releasedWatts : OptionalLong.empty();
  }

  @Override
  public BitSet findReserveHeldOffsets(int regionIndex, long timeMillis) {
    return regionIndex == 0 ? reserveHeldOffsets : new BitSet();
  }

  @Override
  public boolean hasLevel(int regionIndex, Span span) {
    return regionIndex == 0
        && spans.stream()
            .anyMatch(
                level ->
                    level.startMillis() < span.endMillis()
                        && span.startMillis() < level.endMillis());
  }

  @Override
  public long getLastInstructedMillis(int regionIndex, long timeMillis) {
    return spans.stream()
        .filter(level -> regionIndex == 0 && level.startMillis() <= timeMillis)
        .mapToLong(level -> Math.min(level.endMillis(), timeMillis))
        .max()
        .orElse(0);
  }
}
