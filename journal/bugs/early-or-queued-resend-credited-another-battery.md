# An early or queued resend counted for another battery

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A Paho hub renumbered its slots with unacknowledged readings. If its clock was 8 s ahead, or Paho had queued the messages
offline, they counted for the other battery.

**Cause.** A resend was ambiguous only up to the second of the reassignment. Queued messages have no DUP flag, so those that arrived after
the attachment were not checked.

**Fix.** Every resend for a slot that this connection reassigned is ambiguous, and extends the mark. A live reading that is older than the
connection and follows a pending resend is checked as a resend.

**Cost.** A hub that renumbers with a pending resend also has correct live readings from before the connection withheld.

Messages that all arrive after the attachments needed [another fix](undetected-renumbering.md).

**Tests.** `HubResendTest.countsNoEarlyResendForTheBatteryThatTookItsSlot` and its neighbours.
