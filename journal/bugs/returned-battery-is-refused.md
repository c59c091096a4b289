# The readings of a battery that had returned to its hub were refused

**Found by** a model that reviewed [uploads by a former hub](former-hub-cannot-upload.md), and by one that tested them with Paho.

**Symptom.** An import gave a battery a wrong `hub_id`, and was corrected after 20 PUBACKs had been withheld. Until the hub's next `attach`,
the battery's new readings were refused as `after_hub_change`, which lets the hub delete them.

**Cause.** The gateway judged them by the enrolment of the refused `attach`. A slot without a session gets no updates.

**Fix.** That refusal needs a lookup that followed the reading's second or its arrival. If the battery has returned, the reading is committed.

**Cost.** One lookup a second for each such slot with waiting readings.

**Test.** `HubResendTest.refusesNoReadingOfABatteryThatHasReturnedToABlockedHub`.
