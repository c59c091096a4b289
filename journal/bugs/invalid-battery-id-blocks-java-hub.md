# One invalid battery id kept the later slots of a Java hub offline

- **Found by** a model that tested the clients.
- **Symptom.** Slot 1 of a `BatteryClient` hub had the id `SN.0042`. Only slot 0 attached, and 19 enrolled batteries were neither dispatched nor metered.
- **Cause.** All `attach` records share one message, and the gateway drops the records after an invalid one. The client never retried slots without an answer.
- **Fix.** The client checks each id. An invalid one, or an exception from its getter, goes to the failure listener, and that slot alone is retried every 30 s.
  Refusing the id in the constructor would stop the whole hub too. An exception from the first device's getter still fails the connection, whose client id it gives.
- **Test.** `BatteryClientTest.attachesTheOtherSlotsOfAHubAndRetriesAnInvalidBatteryId`.
