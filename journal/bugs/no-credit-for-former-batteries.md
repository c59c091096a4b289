# A gateway without a session gave a hub of former batteries no credit

**Found by** a model that read the gateway.

**Symptom.** A hub whose batteries had all left it asked a new gateway for credit, and got none.

**Cause.** A hub's credit is the sum over the tracked shards, and only a session made the gateway track one.

**Fix.** A former battery's slot does too.

**Cost.** None.

**Tests.** `HubResendTest.givesCreditToAHubOfFormerBatteriesOnAGatewayThatHadNoSession`.
