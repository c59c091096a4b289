# A Paho hub that restarted offline with other slots was blocked

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A hub had nothing unacknowledged, restarted with a new battery in slot 0, and queued 22 messages before its link returned.
They got no PUBACK, and filled Paho's window.

**Cause.** They looked like messages that were [queued under the earlier slots](undetected-renumbering.md).

**Fix.** A library that survives continues its packet ids, and a new one starts at 1. A slot table now has its connection's last id. If the
next connection's first message has no DUP flag and an id that exceeds neither that nor 256, the table is discarded. At first this
also took a wrap from 65,535 for a restart, so a last id above 64,511 now keeps the table.

**Cost.** One more component in a message of format 3. A hub that stores messages itself, restarts, and renumbers their slots against the protocol
is not detected. A restart of a library that starts at a random id is not recognized.

A restarted hub whose first connection fails needed [another fix](restarted-hub-first-connection-fails.md).

**Still open: stored payloads.** No fix is possible. Take two hubs with one identity, which have the slots (a, b) and lose their link. Hub 1 meters
5 J for battery a, stores the payload "slot 0, 5 J" and restarts. Hub 2 meters 5 J for battery b in the same second, stores that fact and
restarts. Each connects, subscribes, attaches (b, a), and publishes "slot 0, 5 J" as a new message. Hub 2 has never used a slot for that reading
before, and is correct. The gateways have received the same bytes at the same times from both, so whatever they store, they must answer alike.
Taking the reading credits the wrong battery of hub 1. Not taking it refuses the backlog of every correct hub that numbers its slots anew at a
start. `HubResendTest.detectsARenumberingByAHubThatStoresItsPayloadsAcrossARestart` is expected to fail.

**Test.** `HubResendTest.takesTheQueuedMessagesOfAHubThatRestartedWithOtherSlots`. The hub of
`detectsARenumberingIfAllQueuedMessagesFollowTheAttachments` now continues its packet ids, as Paho does.
