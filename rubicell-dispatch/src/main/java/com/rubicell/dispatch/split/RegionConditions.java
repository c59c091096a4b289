package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.Span;
import java.util.Optional;

/** What only the leader knows about a region. By default, it has no homes and no overrun. */
public interface RegionConditions {
  RegionConditions NONE = new RegionConditions() {};

  default ChargeOverrun sumChargeOverrun(int regionIndex) {
    return ChargeOverrun.ZERO;
  }

  /** Returns the baseline that an instruction over {@code span} would be settled with. */
  default RegionBaseline findBaseline(int regionIndex, Span span, long timeMillis) {
    return RegionBaseline.ZERO;
  }

  /** Returns the measured baseline that an instruction in {@code period} would have now. */
  default Optional<Measurement> findMeasurement(int regionIndex, long period, long timeMillis) {
    return Optional.empty();
  }
}
