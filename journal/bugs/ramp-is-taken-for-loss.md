# A ramp behind a 1 Wh meter was taken for a loss

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Inverters of 250 W/s gave 97 kW for a level of 80 kW.

**Cause.** Six readings that fit one power ended the response, and six readings of such a ramp do.

**Fix.** An output between two commands has settled only once its run is too long for the ramp that would have led there. A real loss behind such a meter is therefore found about 10 s later. At 100 W/s, which needs 50 s for full power, a step down still fell 13% short in one trial.

**Test.** `SlowDeviceTest.takesARampForNoLoss`.
