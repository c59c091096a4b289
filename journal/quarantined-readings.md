# The cluster keeps the readings that a hub may not report yet

**Problem.** Paho and MQTT.js delete a message at any PUBACK. A reading of a battery that is not enrolled to its hub therefore got none, because an import may still make it valid.
Twenty such messages fill Paho's window, and one blocks MQTT.js after a reconnection, so one wrong row of a fleet file stopped the readings of all of that hub's batteries.
A missing reading counts against pay. Retiring the battery also refused the waiting readings for good, because its hub could no longer change.

The gateway cannot both free the window and leave the reading with the hub. So the reading must become durable in the cluster without being counted.

| Option | Result |
|---|---|
| End the blocked connection sooner | Paho then sends its queue, but MQTT.js stays blocked. |
| Count the reading at the rank of an early one | A hub could fill the gaps of a battery that it never had. An unknown battery has no index to count it under. |
| Journal it in a reading batch, and let settlement decide | Both verifiers would need each battery's hubs, and an import would have to revise sealed periods. |
| Keep it in the dispatch journal, which knows the enrolments | A faulty hub's readings would compete with instructions. |
| **Keep it in shard 0 under its hub's and battery's ids, and let the gateways release it** | Chosen. Settlement and the verifiers do not change, and a released reading takes the path of any backlog. |

**How.** The gateway holds such a message as before, and sends a copy of its waiting readings to the *quarantine*. Once that is committed, the message gets PUBACK 0x10, which MQTT counts as a success. It differs from 0x00, so that
"acknowledged readings count once" still speaks of 0x00 and 0x83. Each gateway lists 512 of the quarantine's keys a second, and looks their batteries up. If a hub may now report a key's first second, the gateway submits those readings,
and removes them after their commit. Every step may be repeated, because each second counts once. A hub that reads reason codes still gets 0x87, and keeps its readings itself.

An import with `--allow-changes` may now change the `hub_id` of a retired battery. Only a second from the retirement on is refused finally.

**Cost.** One small request a second from each gateway to shard 0's leader. Entry type 13, two messages and a snapshot component, in format 7. A full quarantine takes about 100 MB of heap, by the sizes of its objects; that was not measured.
The hub is not told if a reading is refused at its release. The gateway's counters have it.

**What remains, and why.** The quarantine holds 1,048,576 readings, and half of that for one hub, which is six days of one battery. Beyond that the PUBACK is withheld as before. Some bound is unavoidable: a hub can send
readings of unknown batteries for ever, and a finite cluster must then either drop one that an import could make valid, or stop answering. The alert fires from the first reading.
For the same reason such a hub waits while the shard of a message's reading is down: that reading is durable nowhere else.
