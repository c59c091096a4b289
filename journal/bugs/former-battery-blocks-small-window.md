# A change of hub blocked a Paho hub whose window was below 20

- **Found by** a model that tested stock MQTT libraries.
- **Symptom.** A hub with a window of 10 had 14 queued messages from after one of its batteries got another hub. Its other batteries then reported only at a forced reconnection, every 30 s.
- **Cause.** Such readings are refused only once they block the hub, and the gateway took 20 withheld PUBACKs as the only sign of that.
- **Fix.** A hub with a withheld PUBACK also counts as blocked after 15 s without a QoS 1 message.
- **Cost.** A silent hub's readings from after a change of hub are refused, where they had been kept in case that change was undone.
- **Test.** `HubResendTest.refusesTheReadingsOfAFormerBatteryThatFillASmallWindow`.
