# A restarted Paho hub was not recognised after 256 messages at QoS 0

**Found by** a model that read the gateway.

**Symptom.** A hub restarted offline with other slots, and its first reading had packet id 601. The reading was withheld.

**Cause.** Paho numbers QoS 0 messages too, and [a restart](restarted-hub-is-blocked.md) needed an id of at most 256.

**Fix.** A [checkpoint](restarted-hub-first-connection-fails.md) says whether its connection had closed. If so, any id that it covers shows a restart,
provided that the reading is later. Removing the limit altogether failed a test: the last table of a crashed gateway can be 10 s old, in which a large hub's
ids can wrap, and a renumbered reading then counted for the wrong battery.

**Still open.** While the previous connection is half open, the limit of 256 applies. After an id that was about to wrap, a restart has the same bytes as the
renumbering in `detectsARenumberingWhenPacketIdsWrap`.

**Cost.** One component of the slot table in format 4.

**Tests.** `HubResendTest.recognisesARestartAfterManyMessagesAtQos0`, guarded by `takesNoMessagesAtQos0OfASurvivingLibraryForARestart` and
`takesNoWrapAfterTheLastTableOfACrashedGatewayForARestart`. `recognisesARestartThatResemblesAWrap` is expected to fail.
