package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.market.MarketLeader;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.Span;
import java.util.Optional;

/** Reads the conditions of regions from the gateways' telemetry and the market inputs. */
record LeaderConditions(DeliveryCoordinator delivery, MarketLeader market)
    implements RegionConditions {
  @Override
  public ChargeOverrun sumChargeOverrun(int regionIndex) {
    return delivery.sumChargeOverrun(regionIndex);
  }

  @Override
  public RegionBaseline findBaseline(int regionIndex, Span span, long timeMillis) {
    return market.findBaseline(regionIndex, span, timeMillis);
  }

  @Override
  public Optional<Measurement> findMeasurement(int regionIndex, long period, long timeMillis) {
    return market.findMeasurement(regionIndex, period, timeMillis);
  }
}
