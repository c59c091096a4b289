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

## Promises that became narrower

- An MQTT.js hub with its own client id needs Request Problem Information to recover after every gateway has restarted.
  A [probe](bug-gateway-sent-pingreq.md) has since removed that need.
- Without that property, a message may get no answer, or PUBACK 0x90 or 0x99, in place of a DISCONNECT.
- An early reading is committed only after its second, so a client without that property is not told to resend after 5 s.
  It has since been [committed at once](bug-blocking-early-reading-displaced-true-one.md), but a live value of its second replaces it.
- An id is remembered for "normally" 24 hours after its last span, not "at least". The 1.7 GB limit already existed.
- Journal time tolerates one wrong host, and follows a step only of most hosts, not of most replicas.
- After 100 ms in the queue, a cease may pass earlier instructions.
- `net_pence` saturates at 64 bits.
- Three contradictions were settled for the narrower statement: a final refusal binds the content rather than the id, an acceptance
  stops only what it displaced, and a reading may be journaled twice after every replica has lost an interval file.
