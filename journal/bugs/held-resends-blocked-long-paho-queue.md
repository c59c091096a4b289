# Held resends blocked a long Paho queue

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A Paho hub had 300 queued messages when one of its batteries moved. 0 of the other battery's later 30,000 J counted.

**Cause.** The first 256 resends stayed held and filled Receive Maximum on every connection.

**Fix.** For a hub without Request Problem Information, up to 4,096 held resends do not count against that limit.

**Cost.** Such a connection can occupy 17 times as many held messages; the memory was not measured. Paho's own window stays full, so its
messages leave only at the reconnection every 30 s. With 4,352 such resends the hub was still blocked, until [such readings were taken](former-hub-cannot-upload.md).

**Tests.** `HubResendTest.takesAMessageBehindMoreHeldResendsThanReceiveMaximum`.
