# A lost gateway's batteries spoiled a new level

- **Found by:** a model acting as a tester, from two rows of the known issues.
- **Symptom:** during an export of 100 kW, a third of the batteries lost their gateway. A level of -10 kW then exported 23 kW until their leases ended. For as long, instructions were accepted
  on their capacity, and `/v1/regions` reported the power that they kept as a shortfall.
- **Cause:** a split knew only that those batteries were deprioritized, and not that they could get no setpoint, or which one they had.
- **Fix:** the leader keeps the setpoints that each gateway has acknowledged. Once a gateway has been silent for 2 s, its batteries are no capacity for a later level, and their setpoints count in `released_w`
  and in the reported output. [changing-gateway.md](../changing-gateway.md#a-new-level-during-the-loss) has the options and costs.
- **Tests:** `LostGatewayCapacityTest`, `LostGatewayLevelTest`.
