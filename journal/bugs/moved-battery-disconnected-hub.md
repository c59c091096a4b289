# Moving a battery disconnected its former hub for ever

**Found by** a model that tested readings.

**Symptom.** A Paho hub resent readings of a battery that had meanwhile got another hub. It was disconnected 12 times in 75 s.

**Cause.** A reading for a slot that cannot be attached got a DISCONNECT after 5 s, and the library answered by resending. An early reading
above the rating did the same to a single battery.

**Fix.** The PUBACK is [withheld](paho-deleted-uncommitted-reading.md), and the connection stays. The message's other readings are
committed, and so is this one if the battery returns. A final refusal was rejected, because it deletes metered energy.

**Cost.** Each such message occupies the library's window. If they fill it (20 in Paho), the hub is disconnected every 30 s, so that it
sends its queue. That lasted until [such readings were taken](former-hub-cannot-upload.md).

**Tests.** `HubResendTest.staysConnectedWithAResendForABatteryThatHasMoved`,
`EarlyReadingTest.refusesAnEarlyReadingAboveTheRatingWithoutADisconnection`.
