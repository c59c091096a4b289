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

That model [changed the hub](bugs/restarted-hub-is-blocked.md) of one test in `HubResendTest` itself, which this table does not cover.

## Changes up to format version 4

A third such model compared the changes from `c58124f4` to `8b3be9cb`. No Spin model or stored fixture was modified, and no golden vector after its release.

| Change | Verdict | Action |
|---|---|---|
| `ReadingChecker` lets an altered copy replace an early reading that is in no batch | It follows the changed rule, but a copy that was itself early could count too. | Every value that is committed as early must be the metered one. |
| `QueryFairnessTest` connects before the load | Looser. It no longer checked a new connection under load. | The operator connects under load again. The viewer keeps its five connections and 250 requests. |
| `HubResendTest` waits 6 s before every gateway restarts | Looser. Without the wait, the renumbering is still undetected. | It waits 2 s, and the former case is an expected failure. |
| `HubResendTest` gives a restarted hub a later reading | Looser. The former case still fails. | It is an expected failure again. |
| `HubResendTest` takes a message behind 4,400 resends on the next connection | It follows the changed protocol. | None |
| The tests of the window probes are deleted | They went with the probes, and the former expected failure is back. | None |
| `RenewalServerTest` gets its 403 at the 17th renewal | As strict, but what remains of the bug had no expected failure. | `RevocationsTest` has one. |
| `MeteringTest` exceeds the limit of early readings with a lead of an hour | Looser. Nothing checked the limit for short leads. | A test checks it. |
| `EarlyReadingTest` waits for a seal | As strict. Backlog is now a plain test, and a value after the seal an expected failure. | None |
| `BookedEnergyTest`, `ResplitTest`, `MinimumSetpointTest` and `BookingScheduleTest` use other energies | As strict: each is moved by one charge level, with the same tolerances. | None |
| `UsableEnergyTest` is a plain test | Stricter, but the bug remained after a booked charge of an empty battery. | [Fixed](bugs/last-charge-level-is-accepted-but-not-delivered.md) |
| `ControlLoopTest.holdsMeanOfRandomLevelsAtTheStressRate` expects measured means within 1% | Too loose. It admitted a lossless fleet at 2% above its level, as in a failed attempt. | The tolerance is 0.3%. Instructions under 250 ms apart have an expected failure. |
| `ControlLoopTest` trims frequent levels for a loss of 5%, not 20% | The fix for larger losses was undone, and their test is an expected failure again. | None |
| `MissedStopTest` retires after the disconnection | As strict. The former order is a plain test at another gateway, and two remaining cases are expected failures. | None |
| `StopStreamTest` waits 100 ms before it reads an index | As strict. The wait cannot change the order that it asserts. | None |
| `BatteryClientTest` answers PINGREQ in three tests | As strict. A gateway that does not answer has its own test. | None |
| `RestoreOutcomeTest` replaces a test of `RestoreArchiveTest` | As strict, and it also replays the log. Its older test had begun to accept gaps. | That one accepts none again. |
| `SettlerReadinessTest` replaces an expected failure of `ArchiveErrorTest` | Stricter: it checks the answers of real processes. | None |
| The expected failures of `SpanSettlementTest`, `MarketCsvTest`, `SubmissionOrderTest` and `ClusterInitializerTest` name narrower cases | The fixed parts have plain tests. The bid-offer file has no records, so its test is weak. | None |
| `SpanSettlementTest` and `bundles-3.zip` in `44b18185` | As exact, for a rule that changed before its release | None |
| The benchmark's `ReadingCheck`, `StoredFormatTest`, `RevocationsTest`, `EventsCommandTest` and `InvoiceCommandTest` | Stricter | None |
| `RestoreSpoolTest`, and `HubResendTest` for skipped resends | Stricter | None |
| Two seeded bugs, `ConnectQueue`, fixtures and changed signatures | The same faults and assertions | None |

That model wrote the fix and the new cases in `UsableEnergyTest` itself, which this table does not cover.

## Changes up to format version 5

A fourth such model compared the changes from `af039b7f` to `aafe9706`. No Spin model, checker, golden vector or stored fixture was modified, and no fault test's limits, timing, workload or seed.

| Change | Verdict | Action |
|---|---|---|
| `StatementStoreTest` names a statement as missing after a quorum of signatures, not after its own | It follows the changed rule, but what remains of the bug had no expected failure. | It has one, for a restart of the other signer. |
| `RestoreSpoolTest` no longer expects a low disk to delete a copy at the first entry | Those two tests had required the bug. One no longer checked which copies are kept. | It checks that again. |
| `ConsoleLabelsTest` expects green once every lease has ended, not at once | Looser in timing: the expected failure was green 17 s sooner, which the counts cannot justify. Five states must not be green. | None |
| `FleetImportTest` expects the first attempt's counts instead of a warning | Stricter. A market file keeps the warning and the expected failure. | None |
| `ApiClientTest` answers as an earlier release | The same three cases and assertions, and two for a fleet file | None |
| The expected failures of `SubmissionOrderTest`, `RestoreGapSpansTest`, `MissedStopTest` and `SpanAuditTest` name narrower cases | The former cases are plain tests, or are still the expected failure. | None |
| `RestoreGapSpansTest` skips entries without a payload | As strict. A replacement may now be empty, and the kept spans are still compared. | None |
| `BookingStartTest` sums all regions; `SignatureExchangeTest`, `SplitterTest` and `StoredFormatTest`; expected failures that became plain tests | Stricter | None |
| The seeded bug `setpoints-before-commit`, fixtures and changed signatures | The same faults and assertions | None |

That model also undid the fixes behind new cases of `StatementStoreTest`, `RestoreSpoolTest`, `RestoreGapSpansTest` and `NodeIdentityTest`, which had never been seen to fail.
Each bug had a case that failed. `readsTheSpoolAfterEachSealOfABacklog` [passes without its fix](bugs/restore-cannot-read-spool-with-backlog.md).

A fifth such model read the changes from `aafe9706` to `3045ef4c`. No assertion was loosened. Two tests of `EnergyProjectionTest` became expected failures with the same values,
when [their fix was undone](bugs/projection-ignores-power.md).

## Changes in format version 6

[history-checker.md](history-checker.md#review-of-changed-tests) covers the changes up to `96498168`. Another model that wrote no product code read
the simulation's changes since `1e4f68d7`, and every changed or deleted line of a test from `a5ad6ef9` to `650319c5`. No Spin model or released fixture was modified.

| Change | Verdict | Action |
|---|---|---|
| The simulation checks liveness one period later after a start under `/1` | Right. Such a cluster accepts only ceases until the next boundary, which is at most one period away. The limits and the checked duration are the same, and `BookingUpgradeTest` covers that period. | None |
| `SetpointChecker` checks a split's terms with the product's `findViolation` | Looser: one mistake would pass both. | It computes the specification's rules itself. `SetpointCheckerTest` breaks each by one step. |
| Its bound of the trim gained 10 kW and 250 W a battery | It follows the specification. In the simulation's small fleets it hardly limits anything, so only `ControlLoopTest` and its like judge the trim. | None |
| `MissedStopTest` replaces an expected failure with a test that the lease ends the overrun | **Looser.** The behaviour is unchanged, and became [a limit](bugs/retired-battery-runs-at-another-gateway.md). Its argument holds for a battery that stays disconnected. One that reconnects could be stopped sooner. | None |
| `HubReadingTest` and `GatewayReportTest` expect 0x87 in place of `other_hub` and `after_hub_change` | Stricter for loss. A battery's present hub may now report seconds in which another hub had it. | None |
| `ApiClientTest` loses its cases for api nodes of an earlier release | They went with those fallbacks. The upgrade stops every node. | None |
| `MeasuredBaselineTest` expects longer windows, and has 40,000 batteries where it needs 10 s | As exact, for a changed rule | None |
| The checks of the simulation and the benchmark let a held 0 W be continued | They follow the changed protocol, and a held battery may no longer be `idle`. | None |
| `ScheduleChecker` and the history checker let a re-split end 1 s before a restriction. The latter also lets it start at an earlier point of a ramp. | They follow the specification, which lacked both rules. The level is still compared at each point. | The specification has them. |
| The scenario `RESTRICTIONS` takes 2 of the 14 shares of `RANDOM_FAULTS` | It injects the same kinds of fault, more rarely and for longer. Those seeds give other runs. | None |
| `BatteryClientTest` expects an attempt every 2 s beside a slow handshake; `NodeContextTest` skips heartbeats | As exact, for changed behaviour. The latter echoes them, so that a timeout cannot pass for the expected close. | None |
| `ScheduleChecker` allows 3 W, not 2 W, inside a ramp that a restriction ends | Looser by one rounding, and beyond the specification | The specification and the history checker have that bound. |
| `ControlLoopTest` asks 1% and 2% again, and checks an ended loss sooner | Stricter. The cases that miss those limits are known issues, and keep their former assertions. | None |
| `SimulatedDevice` reconnects a hub that attached before its enrolment | It skips that hub's documented wait of 30 s. No limit changed. | None |
| `PayoutTest`, `StatementPublicationTest` | As exact, for the new weights and column | None |
| `ConsoleFieldTest` has homes, and expects a green cease within 4 kW of their output, not at exactly 0 W | Looser: it compares two of the product's own figures, and no longer covers a fleet without homes. | A separate trial compared the dialog with the batteries' true output, with and without homes. |
| `DeliveryMeasurement` counts a held 0 W as a setpoint to deliver | Stricter | None |
| `OverloadControllerTest` requires 280 and 70 served clients, not 450 and 110 | **Looser.** It follows a new margin, with which an overloaded gateway may serve over a third fewer clients. | None |
| `PackedOffsetsTest` is deleted | It went with its class. | None |
| `RandomBookingTest`, whose two expected failures became plain tests; `PackedBitmapTest`, `PythonVerifierTest` | Stricter | None |
| `DeliveryCollectorTest`, `SimulatedEnvironment`, fixtures and changed signatures | The same assertions. Tasks take simulated time only where a test asks for it. | None |

## The faster barrier, the new control loop and floods

A model that wrote no product code read every changed or deleted line of a test from `24dd7aae` to `b13ee025`. No released fixture or golden vector was modified.
`barrier.pml` changed with its rule and gained two mutations, and `quiet.pml` is new.

| Change | Verdict | Action |
|---|---|---|
| `BarrierTest` and `AnnouncementTest` bound the age of the gateway's grant at the acknowledgement, and no longer the wait since the commit | As strict for P2, which rests on that age. A new leader's case gained a successor that was cut off. | A history with 14 faults of the leader |
| Six tests of the wait for a silent gateway first start a fan-out | The same bounds. A gateway with quiet regions is no longer waited for. | A history with 11 faults, most of them of gateways |
| `OutputHistoryTest` is deleted with its class | It held two regression tests. | `FieldTrackingTest` and `ResponseMonitorTest` have them now. |
| `HomesTest` allows 3,360 W, not 2,000 W, for 3 s after an exclusion | **Looser** for those seconds. From 10 s on it allows 1,000 W, which is stricter. | None |
| `ControlLoopTest` allows the mean output of slowly ramping inverters an error of 0.6%, not 0.3% or 0.5% | **Looser.** The former loop also corrected their lag, and the new one does not. The setpoints now have a bound of 0.2%. | The bound was first 2%, and was tightened. |
| `ControlLoopTest` drops an expected failure for the 9 s after a derating ends | Right: that span included the inverters' own delay. Two other expected failures became assertions. | None |
| `InstructionFloodTest` has a backlog of 600, not 1,000, and `StopStreamTest` waits 300 ms, not 100, for a flood's last cease | They follow the pacing of floods. New cases cover 1,000. | The history checker has a flood. |
| `OfferCostTest` no longer bounds the steps of a search | The search left the node thread. An expected failure became an assertion. | None |
| `OverloadTest` has a lighter bottleneck in a test of the same change | Stricter: with the former one, it passed without the rule that it checks. | None |
| `SparseDeliveryTest` loses the case of a shared deadline | It went with that rule. | None |
| `OperatorApiTest` checks the telemetry's roles with `HEAD` | The same route, whose body has no end | None |
| `HandshakeQueueTest`, `ForkedAuditsTest`, `ReadingOutboxTest`, `BatteryClientTest`, fixtures and changed signatures | As exact, for changed behaviour | None |
| The history checker excuses an `idle` record while an earlier release is in flight, a refused booking of 0 W that names a later booking, and a reported unsent instruction beside a starved gateway | **Looser,** each for a documented outcome. The reviewer made these changes, and nobody else has read them. | None |

## Changes of voters and shards

Another model that wrote no product code read every changed or deleted line of a test or checker from `b13ee025` to `5dae1ebb`, and the exemptions that the previous reviewer had added to the history checker.
No released fixture or golden vector was modified.

| Change | Verdict | Action |
|---|---|---|
| The history checker excused an `idle` record after any earlier setpoint of 0 W | Looser than needed. A hold counted too, and so did one that other setpoints preceded. | Only a release that directly follows the running setpoint counts. |
| It accepted the refusal of any booking of 0 W that names a later booking | Looser than the docs, in which only an imported baseline provides energy or room | That baseline must oppose the later booking. |
| It excused any reported, unsent instruction while one gateway was starved | Looser than the promise. The other gateway could have dropped setpoints too. | No battery with power may have stayed at the other gateway. The self-test has that case. |
| `HomesTest` allows 3,360 W for 3 s | Looser than needed. One second is 2,659 W off, and no other over 1,548 W. | Only that second may exceed 2,000 W, and 1,000 W holds from 8 s. |
| `ControlLoopTest` allows slowly ramping inverters 0.6% | Looser than before, but within the target of 1%. Its new bound of 0.2% on each seed's setpoints catches the wrong trim for which the old bound was chosen. | None |
| `BookingScheduleTest` expects an offer of 4,491 W, not 4,500 W | As exact. The margin applies only beside over 8 flows in both directions, for which the docs state 97%. An offer in one direction keeps none. | None |
| `TestVtn` checks requests against the contract, and no longer for ten required members | Stricter with the contract's file. Without it, nothing is validated. | None |
| `OpenAdrTest` waits until a report equals the latest statements | Stricter than the former range between revisions | None |
| The simulation's `ReadingChecker` and `StatementChecker` allow a copy in a second shard, even an altered one | **Looser than P3** for a device that sends two values, since the first committed need not count. The shard must be one that the gateway could know. | The promise states that limit. The history checker still requires the acknowledged value. |
| The simulation's `P1_DURABILITY` and `SimulatedReplica` count a majority with the product's `isQuorum` | Looser: one mistake would pass both. | The simulation counts for itself. The history checker pauses the present voters' majority after each change. |
| `ClusterConfigurationTest` no longer refuses two dispatch replicas or two of a shard; `StorageFaultTest` names storage version 6 | They follow the changed rules. | None |
| `CpuStarvationTest` loses two expected failures | **Looser.** Neither is fixed: an instruction can be accepted as a stall begins, and an acknowledgement can take over 500 ms without idle CPU. A new test requires that the feed reports each miss. | None |
| `SlowGatewayTest`, `GatewayLossTest` and `GatewayDeliveryTest` expect a lost gateway's batteries offline after 8 to 15 s, not 6 s | As exact, for a changed rule, and within the 30 s that liveness allows. Capacity counts those batteries for longer. | None |
| `RandomBookingTest` asserts 90% of the exact offer, and `ExactOffer` weighs bookings 10^6, not 10^3 | Stricter. The weight lowers the reference only where it had given up booked energy, and the test still bounds each offer from above. | None |
| `BookedEnergyTest` books 1,000 spans, not 500, before it expects a pause | The same limits. The pause follows the work, which became less. | None |
| `NodeContextTest` allows one empty frame before a replaced link ends | As strict: any other byte, or a second frame, fails it. | None |
| In seeds that change voters, the simulation makes no other clock wrong beside a replica's | **Looser,** after a seed failed with three wrong clocks of five, which is a documented limit. It also drops runs in which a minority is wrong. Other seeds keep those. | None |
| `MinimumSetpointTest` runs 10 ms before its first comparison; `RestrictionTest` expects an event for each part | The same tolerance; as exact, for a changed rule | None |
| `MeteringFixture`, `StreamBatchTest`, two seeded bugs' contexts, fixtures and changed signatures | The same assertions | None |

## Promises that became narrower

- Without Request Problem Information, a message may get no answer, or PUBACK 0x90 or 0x99, in place of a DISCONNECT.
  Such a client is not told to resend an undecided reading after 5 s.
- A value that is not early, live or backlog, [replaces](bugs/blocking-early-reading-displaced-true-one.md) an acknowledged early one of its second until the seal.
- A former hub may upload a battery's readings up to the change of hub. Later ones can be refused as `after_hub_change`.
- Immediate power is refused once no gateway has been able to send for 2 s.
- An identity's own flood of ceases or cancellations can get one refused `overloaded`.
- A price that a fixed period refuses still applies to later periods. `gb-balancing/2` needs the prices of empty regions too.
- A listing answers 503 while only a stopped settler has a statement, or while one is down and another has yet to read the dispatch journal.
  `invoice` fails while a correction is outstanding, and `energy` does after 60 s.
- An archive directory must be prepared with `manifests`, and `certificate renew` needs the cluster or `--no-revocation-check`.
- Importing `fleet list` changes nothing only if the list omits retired batteries.
- An id is remembered for "normally" 24 hours after its last span, not "at least". The 1.7 GB limit already existed.
- Journal time tolerates one wrong host, and follows a step only of most hosts, not of most replicas.
- After 100 ms in the queue, a cease may pass earlier instructions.
- A battery offers 1/16 of its capacity less in each direction. Below 2/16 it takes no new export, and from 14/16 no new import.
- The dispatch leader, not only an administrator, publishes a ruleset: `pay-as-instructed/3` after `/2`. It can be replaced but not withdrawn, and fails an older verifier or a pinned `--ruleset`.
- After a restore that may have lost entries, earlier feed positions get 410, and `next_after` is no longer an index. Format version 3 then refuses the `cluster.toml`.
- A batch element is refused `out_of_order` if a later cease or cancellation of its batch has passed it.
- An instruction may wait 100 ms for another request's resubmission, if they share an identity, a region and an `issued_at`.
- A cease that is ahead of journal time refuses instructions that were issued after its entry only while it is at most 60 s ahead, and a trusted clock agrees with it.
- A node's 4,096 unanswered instructions can be exceeded, by 200 for each identity.
- `previous_pence` equals an earlier invoice only for that invoice's periods.
- A hub that exceeds a limit with 256 withheld PUBACKs has those resends ignored for up to 10 minutes, and is then disconnected.
- A moved or retired battery that is disconnected may run until its lease ends.
- Revoking a renewal's serial number also covers its siblings' renewals, from the 17th on.
- The verifiers do not search snapshot and trash directories, such as `.snapshots` and `lost+found`, for bundles.
- `net_pence` saturates at 64 bits.
- A silent hub's readings from after a change of hub are refused after 15 s, not only once 20 PUBACKs are withheld.
- A resend, or a reading that a gateway has held, is no evidence of an identity conflict.
- Delivery counts omit a battery that had left its region. So a cease can be complete while a disconnected former battery runs until its lease ends.
- The cease dialog can turn green with unconfirmed setpoints, once every lease has ended.
- A resent change of a revoked caller gets 503, not 403.
- Once a majority has answered, a settler that is still reading counts as down after 5 s for a listing, and after 45 s otherwise.
- A replica on an empty disk does not tell machines of an earlier epoch about a restore.
- The old machines can take over from an abandoned restore only if no battery has connected to it.
- A restore reports a journal as complete only if a surviving log reaches the last signed seal.
- `certificate issue --request` for a gateway writes a private key, that of the RSA certificate.
- A setpoint of 0 W may have `instruction_index` 0, and a gateway may send a PINGRESP that no PINGREQ has asked for.
- Three contradictions were settled for the narrower statement: a final refusal binds the content rather than the id, an acceptance
  stops only what it displaced, and a reading may be journaled twice after every replica has lost an interval file.
- A corrected retry can be refused `out_of_order` if its new `issued_at` equals that of a later request in its chain.
- The cease dialog stays amber for one lease from a period's start.
- Another identity's instruction refuses what a flood has queued for its regions, and a large batch of bookings counts as a flood.
