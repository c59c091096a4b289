# Review of the changed checks and the new safety arguments

This is a model's review of the work after `e105f15`. The model had written none of that work. It wrote the fixes
below, and nobody has reviewed those. "Accepted" means that reading the code against its model found no
counterexample; it is not a proof.

## The history checker was not as strict

Six bad histories passed without a violation. Each is now a case of `HistoryCheckerTest`.

| Bad history | Cause | At `e105f15`, by reading | Now |
|---|---|---|---|
| A wholly displaced booking starts on its first millisecond | A span's end was allowed, and an empty span's end is its start | `P2_STALE_START` | `P2_DISPLACED_START` compares entry indexes |
| A displaced booking starts, and the journal has one entry from another caller | One missing answer skipped every span check | `P2_STALE_START` | That check needs no complete history, and always runs |
| An instruction is never sent, but its cancellation's stop is | A stop names the instruction that it stops | No such stops | `P1_UNSENT` needs a setpoint with power |
| Nothing is ever sent in a region | A region was reachable only once a battery had started | Passed too | Reachable means given power by the journal, and connected throughout |
| A booking cuts a span and is cancelled, and the stop is never sent | Only a received setpoint superseded anything | No cancellation | `P2_LEASE_OVERRUN` also bounds a lease by its span |
| A continuation leads into a ramp of two points | The first and the last point but one were compared, which are the same point | No continuations | Every point is compared |

For instructions that start at once, `P2_STALE_START` and `P2_LEASE_OVERRUN` were as strict as before. A continuation
ends the old entry's lease in the checker, so it cannot hide an overrun.

Still not checked from histories: the span rule itself (the answers are only checked against each other and the
journal), a stated start, and the outcomes `idle` and `continued`. The simulation checks those.

## The simulation was as strict, but hardly ran continuations

`ScheduleChecker` has its own span rule and allows only 0 W outside a span, which makes ordering by start entry sound.
The simulation never had `P1_UNSENT`; `LIVENESS` is new and stricter. Three gaps are closed:

- 1,000 seeds held 276 continuations, because random levels almost never repeat. A quarter of the seeds now repeat
  one level, and 3,000 seeds held 7,870, with no failed safety check.
- A wrong `continued` outcome was not checked. `F1_ACCOUNTING` now requires that the battery had started that power.
- No seeded bug covered sending nothing. Three now do, and were caught within 7 seeds.

Two of those 3,000 seeds failed a time bound: 312 (`LATENCY`, after a failover) and 2655 (`LIVENESS`, a hub that was
detached for 3 s). Both pass after `61ca169`, which addresses such cases. That its fixes are the reason was not shown.

## Other changed tests

| Change | Verdict |
|---|---|
| A setpoint after a continuation to the same entry counts as a start, in both simulated batteries | Stricter |
| `ReadingChecker` allows a refusal above 110% of the rating at that second | As strict |
| `OutcomeChecker` allows the remainder of a passed start, and skips the restore's cease | As strict; it also compares offsets now, but shares `dropBefore` with the product |
| `StatementChecker` compares periods over a day old at the last seal only; `JOURNAL_TIME` allows 5% of a clock step; `outcome_unknown` across a restore | Accepted: no earlier scenario reaches them |
| The production gateway and client replace `GatewayProcess` | Stricter; leases are still checked while disconnected |
| `RestoreTest`, `ArchiverTest`, `ArchiveFaultTest`, the revocation tests, the provisional price, receipts reported at the last bundle | Accepted, from their descriptions and the removed assertions |
| `recovery.pml` lets an asserted disk count toward its own recovery | Accepted: the invariant is unchanged, and the code matches. P5 then rests on the administrator being right |
| `BatteryClientTest` keeps the previous connection for 5 s, was 4 | Accepted: its assertions are unchanged |
| Tests of the pacer, the session queue, receive delay and pro rata deleted | Accepted: their mechanisms are gone |
| `BarrierTest`: 80 ms, was 50. A resend: two expiries, was one. Non-delivery: 5% for 50 s, was 20% for 15 s | **Looser.** Accepted as the stated costs of the burst hold, order statistics and the control loop; none checks a promise |
| A reading may be 15 hours early, was 5 s; the carried-state and interval limits | Looser, as the fixed faults require |

The last row and the pro rata test were missing from the list of changes. No released fixture or golden bundle changed.

## Safety arguments

**Continuations: accepted for P2, after one fix to delivery.** `models/check continuation -DMAX_TIME=3` has 0 errors in
29,436,346 states, and all six mutations fail. The code takes the lease from the grant, requires both ends beyond it, and
continues only within one session, which a move closes. A stop has 0 W, so it is never a continuation.

The model has no liveness, and there the code was wrong. A gateway compared a refusal only with its newest
continuation. With an instruction every 100 ms on a 160 ms link, every refusal was outdated on arrival. A battery that
had missed continuations for 300 ms stopped after 12.8 s, while the gateway went on continuing it (`ContinuationChainTest`).

Two things remain, both within the lease. A late continuation defeats another gateway's revocation of the old index,
which a late renewal does not. And `continued` is recorded on sending, so unlike `applied` it proves no receipt.

**Sending nothing to idle and unchanged batteries: accepted.** An idle battery gets no renewal, so a wrong belief
costs at most one lease. An unchanged battery is renewed only under the same instruction and the same remaining profile.

**Discarding uncommitted entries: accepted.** The model has 0 errors in 817,280 states, and all four mutations fail.
It omits disk loss, but the argument needs only that an elected leader holds every committed first entry of a term, which
recovery provides. Three suspected races do not exist: the proof is taken after `Leadership.end`, an fsync of a
truncated entry is ignored, and an asynchronous read returns only committed entries.

**Handover and the longer grant age: accepted.** A leader steps down in the task that sends its offer, and no grant
rests on a leader's lease. Deadlines and leases still count from the grant's request, and the barrier's logic is unchanged.

## Money

No wrong amount was found. The version 2 example of the specification was recomputed without the code, and agrees. Two
new cases were computed from the specification before they were run: a ramp whose start is moved and which is cancelled,
both within a second, under each algorithm. The Java implementation agreed to the joule and the penny (`SpanSettlementTest`).

Restore and deduplication were read, including index reuse, annulled seals, and a page-out during a search. One
consequence of accepting early readings remains: a wrong clock's readings occupy seconds whose real readings are then
duplicates.

## Reason codes in a PUBACK

The gateway's guess that a hub reads reason codes was too wide. A hub that had attached and published normally, without
a subscription, could trigger it. It then lasted for the connection and also covered 0x97, so Paho 1.6 would have deleted every
reading of a shard's outage. The guess now needs the connection's first message, covers only 0x87, and ends with a
subscription (`HiddenReasonCodeTest`).

A library that hides reason codes can still delete an uncommitted reading if its hub reconnects, resends one message, and neither subscribes
nor attaches for 5 s. Nothing distinguishes it from MQTT.js.

0x90 and 0x99 now also come in a DISCONNECT unless the client declares that it reads reason codes. A library may then resend the invalid message
for ever, so its battery is offline until the firmware is repaired, but it keeps its readings. Tests that expect those PUBACKs make the declaration.

## The repeated price import

`ddf6e93` made the simulated administrator repeat a late price import. A model that had not written it reviewed it.

**Verdict: the check was as strict, but the workload was easier, and that hid a fault of the system.** `missing_prices` is the required
refusal. But one accepted command stopped every region's dispatch without a warning.

The leader now refuses or postpones a switch to `gb-balancing/2` until every region has prices, and the simulated administrator no longer repeats
the import for it. The released docs publish `gb-balancing/1` before its prices, so that order stays valid and gets a warning. The repeat is
accepted for that version alone. It was [removed later](bugs/loosened-checks.md).

## Changes from `2fcdfb6` to `23f2c79`

A model that had written none of them reviewed these. It found no loss of data and no wrong answer.

| Changed check or test | Verdict |
|---|---|
| The simulated administrator repeats a price import only for `gb-balancing/1` | Stricter. Once a seed has published `/1`, it repeats every late import, so only the other seeds test `/2` without the repeat |
| The simulation's durability scan reads only segments and snapshots | At least as strict: the check fails when it finds no copy, and now searches fewer files. Every operation that changes a name marks it for the next directory sync |
| Gateway tests declare Request Problem Information to get 0x90 and 0x99 in a PUBACK | As strict, and two new tests cover the DISCONNECT. The released behaviour changed; see below |
| Market tests import prices before the switch | As strict: `missing_prices` is still asserted, for a region added later. `/2` is unreleased |
| `SealWaitTest` asserts that no seal precedes the shard's return, instead of a cut above 0 | Accepted: that is the property in its name, and it still forbids `SealIncomplete` |
| Regenerated files in `golden-formats/2` | Accepted. Only `dispatch-event` is stored, and its new subtype comes last. No file of version 1 changed |
| `BatteryClientTest` expects a retry within 4 s, was 8 | Stricter |
| `ConformanceTest` expects 23 passes, was 22 | The suite had gained a check, and the test failed. The reviewer made this change |

**0x90 and 0x99 are not fully compatible.** Firmware that sends only valid messages is unaffected. But the docs of `e105f15` promise
these codes in a PUBACK to every client. Firmware that relies on that without Request Problem Information is now disconnected
for each invalid message at QoS 1. The alternative lets Paho 1.6 delete uncommitted readings, so the change stays. The changelog lists it.

**Data of `2fcdfb6` opens.** A cluster of that commit ran `profiles` with bookings and segments of 64 KiB, so that the replicas wrote
snapshots. `23f2c79` then started on its directories. `simulate check` verified 18 statements and found no violation in the older histories.

| New code | Verdict |
|---|---|
| Grouped `carried.state` | Accepted. The digest covers the ungrouped encoding, members are validated as spans, and a large file of the older layout still decodes. An ordinary benchmark reaches it: 14 of 25 files in 240 s |
| `IntervalStore` without a file limit | Accepted. The list still depends only on applied entries, and deletion gets a copy of it. Only the horizon and the disk bound its size |
| `SetpointColumn` | Accepted. `sumRoom` never overstates the room, and eight rotations of the mask with a coprime stride visit every member, so `moveSetpoints` ends. The last pass has exact room. `scaleTo` adds at most 1 W to a setpoint that it lowered |
| `DictionaryEncoder` | Accepted. At most 1,024 + 128 of 4,096 slots fill before it falls back, so probing ends. An empty slot matches no value |
| The renewal authority as a second trust anchor | Accepted. Only the MQTT and EST listeners trust it, and both refuse other roles under it. A renewal keeps the first time of issue, so revoking the identity covers it |
| Journal time after a majority restarts ahead | Accepted, with one risk that was not run. If the only replica that kept running had its clocks frozen during the outage, as a paused virtual machine may, the others take its late time. That delays seals, and a restart of all replicas corrects it |
