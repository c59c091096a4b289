# A lost continuation defeated a revocation

- **Found by** a model that tested the core on a running cluster.
- **Symptom.** A battery's link dropped a continuation, and the battery was then retired. Back on the same gateway, it ran until its lease ended. In the simulated
  cluster, so did a moved battery, and one that was ceased while its link was too slow for a setpoint.
- **Cause.** The gateway took the continuation's index for the battery's, and revoked only that. It also forgot an unconfirmed setpoint once it had sent its revocation.
- **Fix.** A session keeps every index that it has continued or revoked, until a reading, a confirmation or a verified continuation shows a later one. A stop revokes them all,
  and a battery that has left its region gets those revocations at each return until its lease has ended.
- **Cost.** One more renewal in a stop for each continuation that is not yet verified, and a small set for each session.
- **Tests.** `LostRevocationTest.stopsMovedBatteryThatMissedContinuations`, `stopsMovedBatteryThatMissesTheRevocationAtItsFirstReturn` and `stopsBatteryOnASlowLinkThatMissedContinuations`.
