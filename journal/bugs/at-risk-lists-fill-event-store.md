# Lists of bookings at risk filled the event store

- **Found by** a model that saw an answer of 1.7 MB over 560 fleet-wide bookings. A test of the store confirmed the effect, and a model that stressed a long schedule saw it on a cluster.
- **Symptom.** 500 acceptances with 8,000 deficits each took the store far beyond its limit. With 38,000 in every second one, all replicas exited with
  `NegativeArraySizeException` after about 5,000 acceptances.
- **Cause.** The size was checked only every 8,192 events, and then whole outcomes gave way. An acceptance can list every open span, so at 2,000 a minute
  the limit would be reached in minutes, and one chunk could outgrow its array.
- **Fix.** A chunk also ends at 8 MiB. In a full store, the oldest lists go first while they take over a quarter of it. The feed expires up to
  them, so that no reader misses an `at_risk` event unawares.
- **Cost.** 8 bytes for each event. The status and resubmission of such an old outcome have an empty `at_risk`. The limit of 1.7 GB remains.
- **Test.** `EventStoreTest.discardsOldListsOfBookingsAtRiskBeforeAnyOutcome`.
- **Settlement of such a period works.** On a cluster with 950 bookings in 40 regions, a period with 672 MB of dispatch payloads was sealed, published 41 s after its end and exported, and both verifiers passed it.
  A synthetic period with 2.28 GB was settled too, and verified by Java in 2.5 s with a 2 GB heap and by Python in 163 s. No file of that size went through a cluster's export or archive.
