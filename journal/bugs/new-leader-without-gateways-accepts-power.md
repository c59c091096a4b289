# A new leader without gateways accepted power for 6 s

- **Found by** a model that checked recorded histories, by reading the code.
- **Symptom.** A leader that was elected after every gateway had been deregistered accepted instructions that nothing could send, until their batteries were `offline`.
- **Cause.** `DeliveryLeader.isStalled` was false without feeds.
- **Fix.** Without feeds it is true from 2 s after the election. Not at once: a leader that was itself cut off deregisters healthy gateways, and its successor would then refuse
  instructions, finally, in the moment before they reach it. The first 2 s remain a known issue.
- **Test.** `UnsentInstructionTest.newLeaderWithoutARegisteredGatewayRefusesPowerAfterTwoSeconds`, and `newLeaderAcceptsPowerBeforeADeregisteredGatewayReachesIt`.
