# A restarted Paho hub was blocked if its first connection failed

**Found by** the model that [recognised restarted libraries](restarted-hub-is-blocked.md), as a gap in that fix.

**Symptom.** A hub restarted offline with other slots and queued 22 messages. Its first connection failed after the CONNACK. None of the 22
was acknowledged or counted.

**Cause.** A restart was recognised only from a first message without the DUP flag. Paho sets the flag on whatever it has written once.

**Fix.** A slot table has a checkpoint: the packet id of the connection's last message with readings, and a second that none of its readings
exceeds. A library sends in order, so every message of the old one up to that id is covered. A first message with such an id and a later
reading comes from a new library. The failed connection may have attached its slots, so a connection without readings passes the checkpoint
on. A restart that is inferred from an inherited checkpoint removes only the marks from before that connection.

| Rejected option | Why |
|---|---|
| Compare the reading with the time of the last input | A surviving library whose clock is ahead would pass for a new one. |
| Compare the packet id of the SUBSCRIBE | A long offline queue wraps it, and a short previous run does not cover it. |

**Cost.** A component of the slot table in format 4, so the fix needs upgraded gateways. The restart is still not recognised if the first
reading is early or older than the checkpoint, or if the previous run sent no reading. Those messages stay with the hub, and
[only delay its later readings](withheld-messages-block-paho-hub.md).

**Tests.** `HubResendTest.takesTheResendsOfARestartedHubWhoseFirstConnectionFailed`. Its earlier form resent a reading from before the previous
connection, which has the same bytes as the renumbering in `countsNoResendForTheBatteryThatTookItsSlot`. It now resends one from after the restart.
`takesNoResendOfASurvivingLibraryForARestart` and `detectsARenumberingByARestartedHubWhoseReadingsWereAllLost` guard the other side.
`takesAnOldOrEarlyResendOfARestartedHubWhoseFirstConnectionFailed` is expected to fail.
With Paho 1.6 on real processes, all 22 messages counted for the right battery.
