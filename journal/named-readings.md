# A hub's reading names its battery

**Problem.** A hub's reading named a slot. A slot belongs to a connection, but a stored payload outlives it, so a resend could count for the slot's next battery.
Four rounds of fixes inferred the earlier slots from shared tables, a file, packet ids, client ids and a QoS 2 probe. Four known issues remained, and
[one proof](bugs/undetected-renumbering.md) showed that two hubs can send the same bytes and need opposite answers. The probe also took any library that writes a PUBREC
reason code for MQTT.js, and sent it a PUBACK for a reading that was not committed.

## The identity

| Option | Bytes of a binary reading | Result |
|---|---|---|
| The slot, with more inference | 19 | Cannot be right, by the proof. |
| The journal's battery index | 21 | A restore gives an index to another battery, and a hub would have to learn it first. |
| A 64-bit digest of the id | 25 | Every enrolment must refuse collisions, the leader needs a second index of 2,000,000 ids, each firmware needs the hash, and an error cannot name an unknown battery. Not built. |
| **The id as text** | 19 and the id's length | Chosen. It is the field that `attach` already has, and the existing lookup resolves it. |

Each hub connection numbers the ids that it has seen in `BatteryIdTable`: an open-addressed array of ints over one byte array of ids. A reading's id is compared in the packet's
buffer, so it allocates nothing, and a hub that reports in one order reads the ids sequentially. A map of strings would cost a string and three dependent loads for each reading.

An attached battery's number leads to its session. Any other is looked up at the dispatch leader. The result holds until the gateway learns of a change of enrolments, which is also
when a session's would change. A rule by time was considered first: a lookup decides only the seconds before it. That costs the leader one lookup a second for each unattached battery.

| Cores of two gateways, in alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Slots and their tables | 0.80 | 0.86 | 0.90 |
| Named readings (87c0d061) | 0.77 | 0.78 | 0.70 |

These are 15 s of `bench --workload stress --scale 1.111 --batteries-per-connection 1000 --instructions-per-minute 300 --gateways 2 --shards 1 --warm-up-s 10`, which has 200,000 batteries, on 8 CPUs that other
work also used. No run had a violation. Other roles varied as much between runs, so the figures show only that the id costs no more. It was not measured at 2,000,000.
The gateway's package shrank from 4,743 lines to 3,675.

## Whose reading it is

The hub must have had the battery in the reading's second. Earlier, the present hub could report any second, including those of another hub. The history records only departures, so a
battery's first hub also has the time in which it had none.

History does not change, so a second that belonged to another hub is refused finally once the gateway's grant covers it. Before, such a reading was refused only when withheld PUBACKs
seemed to block the hub: 20 of them, or 15 s of silence. An unknown battery, or one that never had a hub, can still be enrolled with an earlier start, so its reading is kept.

That rule lost readings whenever an import was late or mistyped, and [was replaced](bugs/late-hub-import-loses-readings.md).

## PUBACKs

A code that means "keep it" goes only to a client that asked. HiveMQ's client omits Request Problem Information when it has its default value, so bit 3 of `features` asks too.

**What remained,** until the [quarantine](quarantined-readings.md). A library that deletes a message at any PUBACK cannot be answered for a battery that is not enrolled: a PUBACK loses the reading, and silence occupies the library's window.
The gateway names the battery in an `error`, exempts such messages from Receive Maximum, and ends a blocked connection after 30 s so that Paho sends its queue. If those messages
exceed the hub's input limit on every connection, later ones wait until the battery is enrolled. The old gateway skipped such resends by packet id, which is the kind of guess that this design removes.
