# An invalid message disconnected firmware of the first release

**Found by** a model that compared the changelog with its promise that released firmware works unchanged.

**Symptom.** Without Request Problem Information, a wrong topic or payload got a DISCONNECT, again at each resend. The first release
answered with a PUBACK.

**Cause.** That PUBACK made Paho delete the valid readings of the message, and a DISCONNECT was the only alternative.

**Fix.** A payload with nothing like a reading gets the PUBACK again. Any other gets an `error` record and no PUBACK, and the connection
stays. Only a first attempt by a client that subscribes to no replies is still disconnected, since nothing else can tell it the cause.

**Cost.** Firmware that reads reason codes without declaring it still gets no PUBACK for an invalid message with readings.

**Test.** `HiddenReasonCodeTest.keepsASubscriberConnectedAfterAnInvalidMessage`.
