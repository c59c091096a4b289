# A region ran at twice its level when gateways restarted

**Found by** a model that checked the promises on a running cluster, and reproduced by another.

**Symptom.** After all gateways were killed for 5 s, a region ran at up to 200% of its level, and above 120% for 3.7 s. Stopping one gateway gave up to 200% for 0.7 s.

**Cause.** A battery without a session was `offline`, and the level went to the first batteries that were connected. The others still held their leases.

**Fix.** A gateway keeps a battery that it has sent away in its roster for 3 s, as avoided. After a failure of all gateways, corrections wait until one has served for 6 s, or the leases have ended. [A later rule](../changing-gateway.md) replaced that wait.

**Rejected without trying.** Keeping a dead gateway's batteries available for a whole lease would accept instructions for 15 s that nothing can send.

**Cost.** A battery that does not return is replaced up to 3 s later after a planned stop, and up to 6 s after the end of a failure of all gateways. A gateway that exits within those 3 s
counts as failed, so its last batteries stay available for 6 s more. The excess after a battery's own link loss remains, for the reason in `outage-level.md`.

**Tests.** `ControlLoopTest.holdsLevelWhileBatteriesReturnAfterAnOutageOfAllGateways` and `GatewayDeliveryTest.batteryThatItsGatewayDisconnectsStaysAvailableWhileItMoves`.
