# A Paho hub that restarted offline with other slots was blocked

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A hub had nothing unacknowledged, restarted with a new battery in slot 0, and queued 22 messages before its link returned.
They got no PUBACK, and filled Paho's window.

**Cause.** They looked like messages that were [queued under the earlier slots](bug-undetected-renumbering.md).

**Fix.** A library that survives continues its packet ids, and a new one starts at 1. A slot table now has its connection's last id. If the
next connection's first message has no DUP flag and an id that exceeds neither that nor 256, the table is discarded. At first this
also took a wrap from 65,535 for a restart, so a last id above 64,511 now keeps the table.

**Cost.** One more component in a message of format 3. A hub that stores messages itself, restarts, and renumbers their slots against the protocol
is not detected. A restart of a library that starts at a random id is not recognized.

**Still open.** If the restarted hub's first connection fails, its messages get the DUP flag and stay blocked. That case and the stored
messages are expected failures in `HubResendTest`. Stored messages have the same bytes as a correct hub's, so one of the two hubs must lose.

**Test.** `HubResendTest.takesTheQueuedMessagesOfAHubThatRestartedWithOtherSlots`. The hub of
`detectsARenumberingIfAllQueuedMessagesFollowTheAttachments` now continues its packet ids, as Paho does.
