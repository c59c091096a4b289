# A hub's attachments evaded its input limit

**Found by** a model that read the gateway's code; a test then confirmed it.

**Symptom.** A hub sent 40,000 attachments a second, four times its input limit, and stayed connected. All hubs share the queue of lookups.

**Cause.** Every command granted 512 bytes of free input for a confirmation, also `attached` and `detached`, which have none.

**Fix.** Only setpoints, renewals and continuations grant it. It has no cost.

**Test.** `InputLimitTest.chargesAttachmentsAlthoughEachIsAnswered`.
