# Review of changed checks and proposed limits

A model that wrote none of the changes reviewed every existing test, checker, fault injector and seeded bug that changed from 2a482e9d to f174188a.
It read the differences and ran no test suite or cluster. It ran only `PowerCheck` on four series of readings, and a dry run of each seeded bug's patch.

## Changed checks

| Change | Verdict | Reason |
|---|---|---|
| `booking_checks.py`: a refusal for a later booking no longer needs `available_w` of 0 | **Looser** | The old condition asserted a bug, since IN7 promises the most that would be accepted. Nothing replaces it, so any value passes, even the refused level |
| `booking_checks.py`: a refusal may state a least level, or an `available_w` of the other sign | **Looser** | Both can be right where homes are uncontrolled, but the checker takes the refusal's word in any region. Neither branch has a mutation in the self-test |
| `BaselinePropertiesTest`: under the new algorithms, readings of offline batteries are never late | **Looser, with its promise** | BL2 no longer holds for those batteries; see the limits below. The new case also omits the old comparison of the last revision with timely readings. The released algorithms keep the whole test |
| `MeterCorrectionTest.equalsThePeriodOfMetersThatWereRight`: the seed selects the rule | **Looser** | The released algorithms keep three of their six seeds. Both rules could run on every seed |
| `ConformanceSuite` and `PowerCheck`: two means in a row within 25%, instead of one prompt reading | **Looser** | The old check failed allowed devices with a dead time or a coarse meter. The first replacement passed a ramp of 500 W/s to three times the power, a device that ran a tenth of the time, and an interruption of 40 s. Those now fail, but a ramp of 100 W/s to 3,000 W still passes for 1,000 W |
| `BookedEnergyTest`: 20 queries take 100 ms, instead of a query and a status request 8 ms | Slightly lower bound, same fault found | By the author's figures a query takes 6 to 7 ms with its pause and 2 ms without, so the old bound had no margin. The review did not measure them |
| Simulation: narrow links and a new fault change every seed's trace | Stricter | No fault or limit was removed, and `SimulationRunTest` requires two more algorithms |
| `LongOutage` lifts the new bandwidth limit before all nodes stop | As strict as the release | The release had no such limit. It was lifted after 4 of 300 seeds failed, so a long backlog on a narrow link is untested |
| `RestrictionChecker`, `StatementChecker` | As strict | A counter follows the new entry type, and the new algorithms get the stricter ranking of readings |
| Seeded bugs `restore-without-cease` and `share-lent-within-lease` | As strict | The same faults in moved code. All patches passed a dry run at ffb03823, the first only with fuzz. The review did not check that the simulation finds them |
| The checker's settlement, baseline and payout models | As strict | They model the new default rules, and still compare exactly. One author wrote the settlement model and both verifiers' parts, so those are not independent |
| `MeasuredBaselineTest` | As strict | The filter on reporting batteries and the fallback to released output asserted bugs. The kept cases have their expected values and tolerances, mostly under the new algorithm |
| `BookingRetentionTest`: a near booking instead of a distant one | As strict | The old rule dropped a distant booking too early. A new case covers it |
| `AuthorityRotationTest`: `move-nodes --force` | Stricter | It first requires the refusal, and adds a refused renewal and a revocation |
| `SpanAuditTest`, `StatementPublicationTest`: `--invoiced-periods` | As strict | The removed assertion required the wrong `previous_pence`. The refusal is now tested |
| `MeterCorrectionTest`: a preview of 120 instead of 240 | As strict | The method now returns the change, not the total |
| `PythonPayoutTest`: the first run uses `pro-rata/1` | As strict | The second run and the other test compare the new rule |
| `GatewayDeliveryTest` no longer counts unknown homes | As strict | That field is gone. It does not assert the new own-use field |
| `OfflineListerTest`, `ForkedAuditsTest`, `ClusterInitializerTest`, `ExampleHandshakeTest`, `CsvReaderTest`, `StoredFormatTest`, `GoldenVectorsTest`, `PythonVerifierTest` | Stricter | More cases, and the old expectations remain |
| `RulesetUpgradeTest`, `BookingUpgradeTest`, `MarketInputsTest`, `SettlingCluster`, `RulesetTest`, `InvalidJournalTest` | As strict | Only the algorithm's version changed |
| `BatteryClientTest`, `MembershipTest`, `SplitterTest`, `EventTest`, `FormatSamples`, the restore's fixtures, mocks and other constructor calls | As strict | They follow changed signatures or add optional behaviour. No expectation was relaxed |
| `.ci/run`, `.mvn/slow-tests.txt` | Stricter | Pinned tools, the membership model and the open bugs' scripts. Only new tests were marked slow |
| Released fixtures and golden vectors | Unchanged | Files were only added. Message 530 is listed as retired, since message 600 replaces it |
| `docs/promises.md`, `docs/fault-model.md` | Not weakened | One outdated sentence on missing readings was corrected, and a full disk admits more. BL2 is narrowed in `docs/spec/baselines.md`. The earlier weakening of P3 and of two simulation checks for values in two shards was not undone |

## Proposed limits

| Proposed limit | Verdict |
|---|---|
| A region was never idle, and a battery was never released | **Limit.** That battery's own use cannot be observed. Neither paying nor charging the region is a choice among inexact answers |
| A region is instructed without a pause while its homes change | **Open bug,** except for batteries that stay held. Released batteries have a fresh journaled own use, which the baseline ignores |
| An offline battery opposes the instruction and withholds those readings | **Limit,** given that a dead battery must cost nothing. The journal's proof omits that third premise. A payee gains no more than under the released rule. The limits need a row for it |
| A switched-off battery counts with its last own use | **Limit only in that it cannot be told from a lost link,** so one of the two cases must be off. The level is held worse than in the release. The rest is avoidable: the 12 hours restart at each election, an exclusion waits for the period's end, 8 s are miscounted, and pay is wrong beyond a tenth of a region. It is rightly listed as open, and the journal's two overstatements were corrected |
| A lost site's homes count at their last own use | **Limit.** Nothing measures them |
| A hub's statuses take over 190 ms to upload, or its probes over 200 ms | **Limit** of the released protocol. An uptime mapping that is ahead would break P2 |
| A slow hub is offered however long its fan-out takes | **Open bug.** The gateway knows its pace. The author agreed |
| A stuck inverter is within an eighth of its setpoint, or changes gateway | **Open bug.** A threshold, and lost state. The author agreed |
| A slow inverter behind a 1 Wh meter fell 13% short | **Open bug.** One untraced trial. The author agreed |
| A battery with a long dead time reconnects, and is `not_delivering` after 22 s | **Open bug.** A threshold. The author agreed |
| Dispatch fails in the last 6 s before a restriction, and the region stops | **Open bug.** Only the restricted batteries have to stop |
| The last entry of a journal's only copy is damaged | **Limit** in a replica's log, where it equals a torn write. **Open bug** in a spool, whose last header could have a checksum |
| A seal's manifest is lost | **Open bug.** Not signing it again is a design, with no proof. If the seal's directory is lost too, listings omit its corrections, which is a wrong answer |
| A restore uses a directory from before a receipt key's rotation | **Open bug.** The rotation could be journaled |

## After the review

`MeterCorrectionTest` runs both rules on every seed, and `BaselinePropertiesTest` compares the last revision with timely readings again. The checker fails a refusal whose `available_w` is the refused level.
It still takes a stated least level on the refusal's word, and `PowerCheck` still passes the slow ramp. Every row that the review calls an open bug is listed as one, or among the [leads](open-leads.md).

## The changes from `83446041` to `4ba5d250`

Two models that wrote none of them reviewed every changed test, mostly by reading. They found the rest as strict or stricter. After their review, the former bounds of `HomesTest` and two of `ControlLoopTest` were restored.

| Test or check | What is still looser |
|---|---|
| `LostGatewayLevelTest` | At 700 kW it allows 150 kW from 8 s and 50 kW from 10 s, where the expected failure had 35 kW. The remainder is a known issue |
| `ControlLoopTest.keepsFailedBatteryOut…` | Its level is 13 kW, not 9 kW. At 9 kW a reconnection moves the failed battery's power elsewhere, and it is not flagged |
| `ControlLoopTest.deratingThatEnds…` | It skips 8 s. The inverters' delay of 5 s needs some such allowance |
| `SetpointChecker` | A region with no battery in service passes with any journaled shortfall |
| `ScheduleChecker` | A re-split may end early at the start of any restriction, also of another region or an ended one |
| `PriceChecker` | After a restore, `missing_prices` passes while any period of any region is unconfirmed |
| `RevisedBaselineTest` | It takes 500 to 1,000 W for 1,000 W, since the first measured second can precede the first reading |
| `MeasurementRevisionTest`, after that review | Three cases now expect the leader's outdated value, because the revision that corrected them spoilt right baselines. One keeps the true value as an expected failure |
| `DispatchFixture` | Its standard fleet has an own use from the start, so most tests omit a first connection |
| `OverloadControllerTest` | 280 and 70 clients, for a measured change of design. 299 and 74 are served |
| `CpuStarvationTest` | Nothing bounds an acknowledgement without idle CPU |
| `FaultInjector` | Where voters change, at most two clocks are wrong if one is a replica's. The fault model promises one |
| `RevocationsTest`, `ClusterInitializerTest` | Their expected failures now assert the refusal. Nothing was fixed; the reviewer accepted both as limits |
| `checker/` | It takes a revised baseline on the settlers' word, and does not model a price restatement |

That `after` does not order a resubmitted id is unavoidable in only one of three orders of arrival, so it stays a bug.
