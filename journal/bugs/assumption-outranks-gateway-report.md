# Idle batteries stayed unconfirmed after a gateway's pause

**Found by** a model that paused a gateway for 0.6 s around an instruction. All 100 kW was delivered, but 79 idle batteries stayed `unconfirmed`.

**Cause.** Before it deregisters a silent gateway, the leader marks every setpoint that it may have sent. It merged that assumption with the reported `unconfirmed`, which outranks `idle` and `continued`.

**Rejected by argument.** Ranking `idle` first. A failed gateway may have sent a stop that the battery applied, and the next gateway then finds it idle. The journal would say that nothing was sent.

**Fix.** The collector keeps each assumption apart, with the gateways that caused it, and withdraws it when they have registered again. From then on every leader waits for their results.

**Remains.** The journal does not tell an assumption from a report, so a new leader keeps it. So does a record that is already final.

**Test.** `GatewayOutageTest.idleBatteriesOfAGatewayThatReturnsAreIdle`.
