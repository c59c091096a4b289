# A region's level during an outage

**Problem.** When batteries drop out, the rest must take over their share. But a battery that has
only lost its link keeps its setpoint until its lease expires, and a gateway sees the same closed
connection in both cases.

**Measurement.** 3,600 batteries on field links, one fleet-wide instruction of 4 MW, and an `outage` of
1,000 batteries for 20 s with 1,200 s of backlog each. The figures are the sum of all batteries' own
readings, in percent of the level. One run.

| Seconds from the outage | before | 0 | 1 to 7 | 8 | 9 | 10 | 11 | 12 to 14 | 15 onward, through the reconnection |
|---|---|---|---|---|---|---|---|---|---|
| Power | 100.0 | 105.2 | 127.7 | 127.0 | 119.7 | 111.2 | 102.7 | 100.6 to 100.2 | 100.0 |

The level is never missed from below. The excess is the offline batteries' share, for their leases.

**At full size the level collapsed.** With 180,000 batteries in hubs of 10, two gateways and the whole
storm on 8 cores, power fell to 0% from 9 to 24 s after the reconnection began. Starved gateways read
sockets without writing to them, and the simulator collected a 4 GB heap continuously. Nearly all
setpoints expired, and the connected batteries lost their leases. With [bounded reads](gateway-io.md)
and the [storm's changes](reconnect-storm.md), which were not measured apart here:

| From the reconnection until the instruction's end, on 8 cores | Lowest power |
|---|---|
| That case, with a 12 s outage; two runs | 99.3%, 99.9% |
| 36,000 batteries with their own connections, of which 10,000 return | 100%, to within 0.3 |

A battery whose round trip stays too long still loses its share, whatever the cause. So a machine
that is starved for many seconds can still lose the level.

**Options.** Only the first was built.

| Option | Link lost, battery runs | Battery stopped |
|---|---|---|
| Re-split at once (chosen) | +28% for about 10 s | Short for under 1 s after the connection closes |
| Re-split when the leases expire | About right | -28% for about 10 s |
| A battery stops when its connection closes | Short for under 1 s | The same, but every gateway restart drops that gateway's share until its batteries reconnect |

Settlement charges a shortfall and ignores an excess, so the first option has the cheaper error. An
operator for whom the excess matters more can lower `hold_timeout_s`, at the cost of more renewals
and of batteries going idle in shorter outages of the dispatch journal.

**Why no fourth option removes the excess.** Until its lease expires, a running battery without a link and a stopped one
send the servers the same thing: nothing. So any rule on the servers gives both cases the same setpoints, and their
errors differ by the offline share. A rule can only move the 28% between excess and shortfall. Two ways to add the missing
information were examined and not built:

- A battery announces that it will keep running, or stop, as it disconnects. A real link failure allows no last message,
  so this would improve only the simulator, whose outage closes its sockets in an orderly way.
- A battery stops after a few failed reconnections. Behind a silent link it needs 6 s to notice, and when all gateways
  are unreachable the whole fleet would drop within a second. The staggered lease exists to prevent that.
