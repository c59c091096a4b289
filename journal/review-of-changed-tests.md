# Review of changed tests

A model that wrote none of the changes compared the tests, checkers and docs of `da58602` and `a762e83`.
No Spin model, golden vector or stored fixture was modified.
A second such model read `ArchiveFaultTest` and `StatementPublicationTest` in their final form.

| Change | Verdict | Action |
|---|---|---|
| `SplitterTest` assumes a re-split where a ramp passes 0 W | Looser. The instruction's own entry no longer fits each battery's energy. | The old assertion is the expected failure `fitsEveryBatterysEnergyWithoutAResplit`. |
| `HiddenReasonCodeTest` answers a blocked hub only with the default client id of MQTT.js | Looser. A hub with its own id stays blocked if no gateway knows its slots. | The old answer is the expected failure `answersABlockedHubWithItsOwnClientIdWhoseSlotsAreUnknown`. |
| `BatteryHealthTest` no longer expects a conflict after an early clock | Right, but it was the only assertion of a conflict from seconds that are taken. | A clone on a second gateway tests that. |
| `OutcomeChecker` exempts any instruction of the restore's caller | Looser | It exempts one instruction, of 0 W. |
| `ScheduleChecker` allows extra points within 2 W | Needed for ramps, looser elsewhere | Flat segments are exact, and a constant level has no extra point. |
| Seeded bugs | The same faults, but `setpoints-before-commit` no longer compiled. | Repaired. It and the other two changed ones are caught. |
| `GatewayReportTest`, `ReadingRetentionTest` and `HiddenReasonCodeTest` wait 30 to 35 s more for a DISCONNECT, and an invalid message without readings gets a PUBACK | They follow the changed protocol. | None |
| `ArchiveFaultTest` sets the gateway's clock 3,700 s ahead while it uploads its reading of a future period | As strict: the same reading, faults and assertions, including the metering shard's file of that period. A gateway with a correct clock holds such a reading. | None |
| `StatementPublicationTest` forges a manifest's file list too | As strict for a diverged settler: the same wrong frontier and assertions. It no longer covers a wrong frontier alone, which a settler repairs if that seal is archived. | `ArchiveErrorTest.repairsAWrongLocalFrontierFromTheArchiveAfterARestart` covers that repair. |
| `StoredFormatTest` leaves out authority markers | As strict: format 1 has none, and format 2 is added. | None |
| `BatteryClientTest` advances in 10 ms steps | The same durations and assertions | None |
| `BatteryHealthTest` (time records), `ReadingRetentionTest` (rating change) | They had required the bugs. | None |
| `FleetModel`, `DisasterRecovery`, `ClusterRestorerTest`, `ConformanceTest`, line ends in CSV tests, and changed signatures | As strict | None |
| `SetpointChecker`, `ClockStep`, `ForeignLogTest`, `NodeIdentityTest`, `MeteringSystemTest`, and tests of the vectors | Stricter | None |

## Later changes

Another model that wrote none of them compared `b484b2c`, `73edddb`, and the changes from `3295d52` to `c58124f4`.

| Change | Verdict | Action |
|---|---|---|
| `ReadingChecker` accepts an acknowledgement for an early entry | Looser. Nothing checked that the reading was then counted, or its value and shard. | It checks those, each removal, and that the seal covers the reading's batch. It catches the new seeded bug `cut-omits-early-readings`. |
| `EarlyReadingTest` reads journaled values, and no longer expects 0x97 or a hold | Stricter for values, and it follows the changed protocol. It had dropped two counts: no duplicate, and the commit of a reading an hour ahead. | Both are restored. |
| `HubResendTest` replaces the expected failure with 4,400 held resends by a test of a moved battery | Looser. The failure remains for a slot that is never attached. | Restored for such a slot |
| `HubResendTest` numbers a queued message before the SUBSCRIBE, and takes one that is numbered after it | Right: a correct hub sends the latter too. | None |
| `HubResendTest` expects commits for a moved battery, and no resumed slots | They follow the changed protocol. Readings from after the move are still held. | None |
| `HiddenReasonCodeTest` answers the new probe | The same assertions, and any PINGREQ from the gateway now fails a test. | None |
| `TlsHandshakeTest` provokes its failure with a CBC suite | As strict, and RSA is now a plain test. | None |
| `MarketInputTest` expects the price that a fixed period refuses in later periods | As exact, for a changed rule. The fixed period keeps its price, and a begun period's row changes nothing. | None |
| `NodeIdentityTest` first records a certificate of the name | As strict. The revoked certificates are still unrecorded ones. | None |
| `ArchiverTest` and `ArchiveErrorTest` add a field to a later version's manifest | As strict. A changed number alone has its own test. | None |
| `MinimumSetpointTest` drains its batteries | Stricter: energy and power in every second | None |
| `SpanSettlementTest` and the golden bundles of `/3` | The tests only grew. `1866f6d3` rewrote the bundles with the unreleased rule. | None |
| `SlowHostTest` repeats its fault after a refusal, and scales its delays; `OperatorApiTest` restarts a script after a 503 | The same assertions, and the same delays at the default election timeout | None |
| System tests repeat a request after 503 or 504 | Looser where the first answer was the point | A single attempt again for a statement with a settler down, and for an export without the archive. An export with a settler down still retries, because its listing may now answer 503. |
| The generated client checks `row_count` | Looser. It was the only assertion of `enrolled_count`. | Restored, unless the import was repeated |
| `ConsoleSettlementTest` opens a revision by its address; `ConsoleTest` repeats an expired cease; `OperationsTest` and `OperatorApiTest` wait for their former results | Looser in timing, which a sound cluster does not promise. Two other tests still follow the link to a revision. | None |
| `ArchiveFaultTest`, `RestoreTest` and `StatementPublicationTest` select a seal that meets their premise | The same faults and assertions | None |
| The simulation publishes a ruleset first, and imports prices only after a refusal | Stricter, with `PriceChecker` and `/3`. A seed now gives another run. | None |
| `GatewayDeliveryTest`, and expected failures that became plain tests | Stricter | None |

That model [changed the hub](bug-restarted-hub-is-blocked.md) of one test in `HubResendTest` itself, which this table does not cover.

## Promises that became narrower

- Without Request Problem Information, a message may get no answer, or PUBACK 0x90 or 0x99, in place of a DISCONNECT.
  Such a client is not told to resend an undecided reading after 5 s.
- A live value [replaces](bug-blocking-early-reading-displaced-true-one.md) an acknowledged early one of its second.
- A former hub may upload a battery's readings up to the change of hub. Later ones can be refused as `after_hub_change`.
- Immediate power is refused once no gateway has been able to send for 2 s.
- An identity's own flood of ceases or cancellations can get one refused `overloaded`.
- A price that a fixed period refuses still applies to later periods. `gb-balancing/2` needs the prices of empty regions too.
- A listing answers 503 while only a stopped settler has a statement, and `invoice` fails while a correction is outstanding.
- An archive directory must be prepared with `manifests`, and `certificate renew` needs the cluster or `--no-revocation-check`.
- Importing `fleet list` changes nothing only if the list omits retired batteries.
- An id is remembered for "normally" 24 hours after its last span, not "at least". The 1.7 GB limit already existed.
- Journal time tolerates one wrong host, and follows a step only of most hosts, not of most replicas.
- After 100 ms in the queue, a cease may pass earlier instructions.
- `net_pence` saturates at 64 bits.
- Three contradictions were settled for the narrower statement: a final refusal binds the content rather than the id, an acceptance
  stops only what it displaced, and a reading may be journaled twice after every replica has lost an interval file.
