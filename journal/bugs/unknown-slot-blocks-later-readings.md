# A reading of an unknown slot kept out the rest of its message

**Found by** a model that read the gateway's code.

**Symptom.** A hub with Request Problem Information had a battery that was never enrolled. The valid readings that followed that battery's in a
message were not taken, however often the hub sent it.

**Cause.** As with a [departed battery](departed-reading-blocks-later-ones.md), an unattached slot was the sign of a resend, and a resend with
unknown earlier slots is rejected.

**Fix.** For such a hub it is no sign once some slot is attached, if the message follows the SUBSCRIBE by its packet id and the slot is not being
looked up. The message still gets 0x87 for the unknown slot. There is no cost.

**Test.** `HubResendTest.commitsTheReadingsBehindOneOfABatteryThatWasNeverEnrolled`. With MQTT.js on real processes, all valid readings counted.
