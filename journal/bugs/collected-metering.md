# Bugs in metering, and bugs found by the whole-system simulation

| Bug | How it was found | Fix |
|---|---|---|
| A battery that moved to another region got a share of that region's running instruction, although a newer one had been acknowledged for it in its old region. This breaks P2. | Simulation, `P2_STALE_START`, 3 of 2,100 seeds. It was first taken for a fault of the check, which was relaxed to apply by region. A separate review against the promise's wording rejected that, and the strict check was restored. | A re-split gives 0 W to a battery that moved in after the instruction. Only that 0 W is exempt from the check. |
| A gateway refused valid readings as `in_future`, and the batteries deleted them. A grant that had waited over 5 s in a busy gateway set its estimate of journal time back. | The check of client histories, in a full reconnect storm on an overloaded machine. The simulation reproduced it once it had pauses of 7 s. | A gateway ignores a grant that is already too old to send under. |
| Metering replicas never learned of revoked certificates, so a revoked gateway could still upload readings. | Reading the code. | They follow the dispatch leader's list of revocations. |
| A deposed dispatch leader answered commands from its stale state. It rejected the second part of a valid fleet import, whose first part its successor had committed. | Simulation, `PROGRESS`, 1 of 10,000 seeds. | A leader confirms its leadership with a majority before it evaluates a command. |
| A malformed metering snapshot with a valid checksum could exhaust memory, or be padded with zeros. | Fuzzing. | Range checks on the battery index and the array size. |
| After a long pause, the leader took the wall-clock times in queued messages as current, so journal time stood still 12 s in the past. A grant carried that time to a gateway, which refused valid readings. | Simulation, `P3_READING`, 1 of 15,000 seeds. | A clock sample that is much earlier than the last counts only when another confirms it a second later. |
| During a dispatch outage that outlasted the leases, batteries went idle as they should. Their gateway marked them all as not delivering, so every instruction was refused for five minutes after the outage. | Simulation, `PROGRESS`, 1 of 15,000 seeds. | A gateway judges delivery only while the battery's lease is being renewed. |
| A retired battery could not connect, so the readings that it had buffered while enrolled were lost. | Reading the code. The simulation exempted retired batteries from its check that every reading is answered. | A retired battery gets a session that only uploads, and later seconds are refused as `after_retirement`. The exemption is gone, and `StatementPublicationTest` follows such a reading into a verified correction. |
| Lowering a rating made the gateway refuse the battery's earlier readings. The mirror case was a gateway that had not heard of an increase. | An independent test of a running cluster; the mirror case by going through each refusal reason. | The dispatch state keeps former ratings for the horizon, and [a refusal waits until it is certain](../reading-refusals.md). |
| A refused reading of 13 MJ became its region's `metered_w`. | An independent test. | Telemetry is fed after validation, and only by readings that are on time. |
| A resent message with a `credit_request` was rejected as malformed if it preceded the subscription. Paho takes that PUBACK for success, so its readings were deleted. | Going through each refusal reason. | The request is ignored and the readings are taken. |
| A pause of all nodes used up a seal's 5 s wait, so punctual readings missed revision 0. | An independent test. | The wait counts polls. A deadline in journal time would have expired during the same pause, and a counter in memory would restart with each leader, so each second is journaled. |

## A search waited for the writes of interval files

Seed 9418 failed `PROGRESS` at bb55934. After an outage of 71 hours, seven batteries send their readings shuffled, and four have not
finished in two minutes. Backlog commits come in bursts about 3.3 s apart. Each batch has an entry for each of 142 periods, and the
simulation pages intervals out at 2 gaps, so nearly every entry queues a file write. The next upload's search waits behind all of them.

With the production threshold of 524,288 gaps from entry 200 on, the same outage's last backlog upload is sent after 14 s, and the
seed passes. Raising the simulation's threshold would have hidden a real wait, since searches also queued behind snapshots.
They now have their own disk queue, and read a file from memory until it is written. The seed passes with its threshold and timeout unchanged, but takes minutes
of CPU time. Test: `findsDuplicatesInFilesThatAwaitTheirWrite`.

## A shard forgot its oldest interval files

Seed 5678 failed `P3_READING` during the shuffled backlog of an outage of 72 hours. Beyond 16,384 files a shard forgot the oldest, and
the simulation writes a file for every 2 gaps. Production would have reached the limit at about 4 billion gaps.

The limit is gone: only the horizon removes a file, and a full disk stops appends as it does for the log. Merging small files was not built.
Production writes at most one small file for each page-out, and a merged file's digest would make applying an entry wait for the disk.

The quadratic time had other causes. Each page-out copied the list of files and added all uncommitted readings again, and the simulated disk copied its
directory at each sync. Without those, the seed took 2.7 minutes instead of 10 to 25, with its threshold and check unchanged.

Two mistakes on the way:

- The seed first passed in 2 s. One more disk task had changed the random sequence, and the outage was no longer the same.
- Adding the uncommitted readings lazily lost those of a batch that committed first. Both long seeds and the unit tests passed; 11 of 400 ordinary seeds failed.
