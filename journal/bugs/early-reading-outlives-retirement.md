# An early reading counts although its battery was retired before its second

**Found by** a model that tested early readings. **It is a limit:** no fix keeps the other promises.

**Symptom.** A battery sent 3,000 J for a second 25 s ahead, and was then retired, or its rating was lowered to 1 kW. The statement counted the
reading, which would have been refused on time. From `/2` on it is [not eligible](../../docs/spec/algorithms.md#readings): on real processes the statement had
`metered_j` and `ineligible_j` of 3,000, and a net of 0. Only under a `/1` ruleset can it change money.

**Cause.** A reading is checked when it arrives, and acknowledged at once.

**Why no fix keeps the other promises.** Take two runs that are equal until just before the reading's second. In one, the rating is then lowered.
Until then the gateway must answer alike in both, and it has three answers.

| Answer before the second | Result |
|---|---|
| Success | The battery deletes the reading. In the run with the change, counting it is this bug, and dropping it loses an acknowledged reading. |
| A refusal | In the run without the change, a valid reading is lost. |
| None, or "send it again" | The message stays unacknowledged for up to 15 hours, with the other batteries' readings in it. |

Delaying the fleet change would let a battery postpone its own retirement. The released algorithms cannot change.

**Failed attempt.** The third answer was [tried once](early-reading-blocked-client.md), and again after withheld messages had stopped
[blocking Paho](withheld-messages-block-paho-hub.md): `ReadingUploader` deferred every early reading. That fixed this bug's test.

| Real processes, with the clock of one battery an hour ahead | Acknowledged at once | Deferred |
|---|---|---|
| Messages of its Paho hub that were acknowledged after 48 s | 450 of 450 | 0 of 450 |
| Seconds of the hub's other battery in the statements | 46 | 23 |

An MQTT.js battery with one deferred reading had not subscribed again 38 s after a lost link. The deferred value also displaced the true one again, and early readings hid a shared certificate. Those results are worse than a counted reading that earns nothing.

**Test.** `EarlyReadingTest.keepsAnAcknowledgedEarlyReadingThatALaterFleetChangeMakesInvalid`.
