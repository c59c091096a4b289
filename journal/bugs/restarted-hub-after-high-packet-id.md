# A restarted Paho hub was blocked after a high packet id

**Found by** a model that tested hubs with stock MQTT libraries.

**Symptom.** A hub stopped at packet id 65,003 with everything acknowledged, and restarted offline with other slots. 29 of its next 70 messages
were acknowledged. A hub's last id is in the affected range 1.6% of the time.

**Cause.** Every low id after one above 64,511 was [taken for a wrap](restarted-hub-is-blocked.md). That margin covers a table that is 10 s old,
but was also applied to the final table of a closed connection.

**Fix.** For a closed connection the margin is twice the greatest step between the ids of its QoS 1 messages, and at least 16. If its last id is
further than that from 65,535, its table names 64,511 instead. So the format is unchanged.

**Failed attempt.** The final table was first published 50 ms after the close, like any other. The original case restarted its hub sooner, and still
failed. It is now published at once.

**Cost.** None for a correct hub. Within the margin, a restart has the same bytes as a wrap, so the queued messages stay with the hub. They
[only delay its later readings](withheld-messages-block-paho-hub.md).

**Test.** `HubResendTest.recognisesARestartAfterAHighPacketIdUnlessTheNextOneMayWrap`.
