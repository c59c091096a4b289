# A hub could not upload the readings of a battery that had left it

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** With 20 such messages a Paho hub reported only at a forced reconnection every 30 s, and with 4,352 not at all. The Java client
kept that battery's backlog for ever.

**Cause.** A reading needed a session, and only the battery's present hub could have one.

**Fix.** The rating history records the hub that a battery left, and the second. That hub's `attach` is still refused, but the slot then
takes readings up to that second. It has no session, so the new hub's is undisturbed. The Java client sends a refused slot's backlog until
a message of it is rejected.

A later reading stays with the hub, because the change may be undone. Once 20 withheld PUBACKs block a hub that hides reason codes, such
readings are refused as `after_hub_change`. The alternative was to block all its other batteries.

**Cost.** That hub deletes those readings, which it was not enrolled to report. Enrolments and the dispatch snapshot have one more component
in format 3. A change of hub that only a snapshot of an earlier format holds is not known.

If the hub never sends `attach` for the slot again, the gateway cannot tell whose the readings are. Its remembered slots
[may be stale](resumed-slots-credited-another-battery.md). They [delay its later readings](withheld-messages-block-paho-hub.md).

**Tests.** `HubResendTest.commitsTheResendsOfABatteryFromBeforeItLeftTheHub`, `answersAFullQueueOfResendsForABatteryThatHasMoved`, and
`BatteryClientTest.sendsTheBacklogOfARefusedSlotUntilItIsRejected`.
