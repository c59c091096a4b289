# Three renumberings went undetected

**Found by** a model that tested the gateway with stock MQTT libraries, and the model that fixed its finds.

**Symptom.** A hub gave a slot with unacknowledged readings to another battery, against the protocol. The readings counted for that battery.

| Case | Cause | Fix |
|---|---|---|
| Paho queued the messages while offline. | They have no DUP flag, and can all follow the attachments. | A library numbers packets when the application creates them. A message whose id precedes the SUBSCRIBE's is a resend, until the first new one arrives. |
| A slot alternates between disjoint sets of batteries. | The sets looked like two concurrent connections with one client id. | A slot table has the time of its connection's last input. A connection that began after that is the same client's, unless it shows input during the present one. The resend waits up to 80 s for that. |
| Every gateway has restarted. | No gateway has the earlier slots. | [A later one](renumbering-after-gateway-restart.md) |

Judging a message by the age of its readings was rejected. A correct hub that reboots with another numbering may send readings from before
its connection, and they would stay in its window for ever.

**Failed attempt.** With a wait of 20 s, and only packets as input, two idle Paho connections with one client id had correct resends
withheld. The wait now covers a keep-alive interval, and the orderly end of a stream counts as input.

**Why the last case stayed open.** Take two hubs with one identity, whose connections lose the same message M. The first had slots (a, b), and
the second (b, a). Every gateway restarts. Each hub resends M and attaches (b, a). The journals and the received bytes are equal, so the gateway
must treat both alike. Taking M credits the wrong batteries of the first hub. Not taking it strands a reading of the second, which is correct,
and 20 of those block Paho. Only durable slots would separate them: a commit before every `attached`, so that no hub could attach during a
journal's outage. That was not built. A hub that sets Request Problem Information gets 0x87, and is safe.

**Cost.** One more component in a message of format 3. Two connections that share a client id may wait up to 80 s for their resends. If the
second lived only while the first was disconnected, the first one's resends are not taken. A hub that alternates twice within the 80 s was not
detected until [a later fix](slots-alternate-twice.md). A library that does not number packets consecutively is not covered.

**Tests.** `HubResendTest.detectsARenumberingIfAllQueuedMessagesFollowTheAttachments`, `detectsSlotsThatAlternateBetweenDisjointSetsOfBatteries`,
and the tests after them for correct hubs.
