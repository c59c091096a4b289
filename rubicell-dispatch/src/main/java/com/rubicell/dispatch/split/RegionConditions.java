package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.model.dispatch.Span;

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

  default int countReportingBatteries(int regionIndex) {
    return 0;
  }
}
