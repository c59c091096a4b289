# A late response was taken for a home

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** With dead times of 18 s, a steady level of 10 kW oscillated after a short high level, or after a change of gateway.

**Cause.** A released battery's output became its home after 12 s, or 6 s after its arrival, although the response to an earlier setpoint was still to come. Such a battery also counted as a witness that others were stuck.

**Fix.** The gateway waits the whole response time if the output has not yet followed a setpoint, or if it arrived far from its journaled own use.

**Test.** `SlowDeviceTest.takesALateResponseForNoHome` and `takesTheResponseToAnotherGatewayForNoHome`.
