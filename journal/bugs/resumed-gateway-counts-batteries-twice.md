# A resumed gateway counted batteries twice

- **Found by** a model that checked a history with a paused site.
- **Symptom.** Ten batteries changed gateway during a pause of 14 s. For a second after it, `/v1/regions` showed 19 batteries and 152 kW instead of 80 kW.
- **Cause.** Scans are due by ticks, which do not pass during a pause. The gateway reported each region's totals from before it, until that region's turn.
- **Fix.** After over 5 s without a tick, a gateway scans all regions before it reports. After a shorter pause, the batteries' new gateway still lists them as recent, so the leader counts them once.
- **Cost.** The first report after such a pause waits for one tick and one scan.
- **Test.** `GatewayDeliveryTest.resumedGatewayDoesNotCountBatteriesThatLeftDuringItsPause`.
