# `metered_w` kept a battery's last reading for ever

**Found by** two models, one that tested dispatch and one that checked clients' histories.

**Symptom.** During a shard's outage, a hub sent statuses without readings. 40 s after a cease, its region still showed 12,000 W from 4 reporting batteries.

**Cause.** The sum took every battery with a recent status. The leader also kept a dead gateway's sums for 6 s.

**Fix.** A battery counts only with a reading from the last 5 s, and a gateway only with a report from the last 2 s.

**Cost.** `shortfall_w` includes the batteries of a dead gateway after 2 s, although they may still hold their leases.

**Tests.** `GatewayDeliveryTest.meteredPowerOmitsBatteryWhoseReadingsHaveStopped` and `meteredPowerOmitsGatewayThatHasStoppedReporting`.
