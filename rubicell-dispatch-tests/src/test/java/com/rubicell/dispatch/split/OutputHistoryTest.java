package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import org.junit.jupiter.api.Test;

class OutputHistoryTest {
  /** One lossless battery's mean command, output, and least and greatest command in each second. */
  private static final long[][] REVERSALS = {
    {-2_482, -3_771, -3_767, -1_277},
    {-3_755, 1_248, -3_767, 1_250},
    {1_250, 1_246, -3_767, 1_250},
    {1_255, 2_435, -3_767, 2_430},
    {2_430, 2_425, 1_250, 2_430},
    {2_430, 2_432, 1_250, 2_430},
    {2_430, 2_433, 2_430, 2_430},
    {2_431, 2_650, -2_848, 2_653},
    {209, 3_553, -2_848, 3_548},
    {2_954, 3_419, -2_848, 3_548},
    {3_363, 2_886, -2_848, 3_548},
    {2_214, 2_046, 2_051, 3_417}
  };

  /** All 990 homes of 600 W are held, and a third of them are behind lost gateways. */
  @Test
  void keepsTheReleasedOutputWhileANewLeaderLacksSomeGateways() {
    var history = new OutputHistory();
    history.expectBatteries(990);
    var estimate = new HomeEstimate(0, 990);
    var homes = new RegionOutput.Homes(0, 660, 660 * 600, 0, 660 * 600, 660);
    RegionOutput zero = RegionOutput.ZERO;
    for (int second = 0; second < 10; second++) {
      history.addSample(new RegionOutput(0, 0, homes, zero.unresponsive(), zero.response()), 660);
      estimate.updateEstimate(history, homes);
      assertEquals(0, estimate.selectCorrection(0).applyHeldCount(990).releasedWatts());
    }
  }

  @Test
  void takesReversalsWithinASecondForNoGain() {
    var history = new OutputHistory();
    RegionOutput zero = RegionOutput.ZERO;
    for (long[] watts : REVERSALS) {
      var response =
          new RegionOutput.Response(
              watts[0], watts[1], watts[2], watts[3], 0, 0, 0, 2 * (watts[3] - watts[2]));
      history.addSample(new RegionOutput(0, 0, zero.homes(), zero.unresponsive(), response), 1);
      OutputHistory.Bounds bounds = history.boundGain().bounds();
      assertTrue(bounds.contains(OutputHistory.GAIN_SCALE), bounds::toString);
    }
  }
}
