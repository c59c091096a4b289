# Bugs in the gateway, the battery client and the fleet simulator

| Bug | How it was found | Fix |
|---|---|---|
| **Valid readings were refused, and then deleted by the battery.** A `time` record that was delayed, in a busy gateway or just after a reconnect, set the battery's clock back. The open second grew, and its energy exceeded the rating. | The history checker, in a rolling restart (46 readings) and an overloaded reconnect storm. The console also showed 12.4 kW from two 5 kW batteries. The first guess was a forward step, which only shortens seconds. | A battery steps back by at most 75 ms. Gateways count refusals by reason, which would have shown the cause at once. `BatteryClientTest` |
| **Stock firmware could delete uncommitted readings.** Paho 1.6 reports every PUBACK as a success, including "queue full". | Writing the example battery from the specification. | Such a rejection is a DISCONNECT unless the client declares that it reads reason codes. `GatewayReportTest` |
| Batteries on slow links stayed on a cut-off gateway, because its round-trip probes counted as responses. | A 22 s partition gave `reading_ack_ms` p99 of 21.5 s. | Only a PUBACK, a setpoint or an honoured renewal counts. `BatteryClientTest` |
| Under CPU shortage the fixed 6 s timeout made batteries repeat their handshakes, which prolonged the shortage: 2.4 connections a battery, and 180 s to connect the fleet. | A full-scale run on a loaded machine. | The timeout doubles after each failure. |
| A simulated hub with link delay metered its batteries before they were attached, from second 0, and ran out of memory. | The first hub run with link delay. Without delay the interval is too short to hit. | A battery meters from its first attachment. |
| A simulated battery's first reading also held the energy of the partial second before it. | The console showed 4.5 kW metered for 3 kW instructed. | The partial second is discarded. |
| Stopping a gateway dropped all its batteries at once. In a rolling restart of two gateways the second held the whole fleet. | A rolling restart with 18,000 batteries refused 133 feasible instructions. | A stopping gateway disconnects over 6 s. |
| **A connected battery followed a superseded setpoint until its lease ended**, if the newer setpoint ended before it could be sent. | `hold_overrun_ms` was 13,954 after a 2 s pause of a gateway. | The gateway revokes that lease at the battery's next status. `GatewayDeliveryTest` |
| **An overloaded gateway sent almost no setpoints.** Each turn of its loop read every ready socket, but wrote only one slice. | `P1_UNSENT` violations with 36,000 batteries on 8 starved cores. The thread spent 79% of its time reading, and wrote about 250 of 12,000 PUBACKs a second. | A turn reads at most 48 sockets, and writes up to 24 setpoints and 24 PUBACKs. `StreamPollerTest` |
| A full gateway ran out of file descriptors, because sockets that waited for a paused handshake thread were not yet counted. | A rolling restart with 72,000 batteries. | The acceptor counts and closes them; `MqttListenerTest`. |

## An exception in a client's input only closed that connection

Socket input runs outside the tasks whose exceptions stop a node, so a fault in the barrier's accounting was logged and the
gateway went on with partly updated state. It now stops the process.

That makes any exception that a client can cause an outage, so `ExtremeInputTest` sends extreme values and damaged packets to the
production classes. It failed in 135 of 200 seeds at once, on ordinary input: a hub's last reading and its `detach` in one message.
Readings are submitted after the whole message is decoded, and by then the session was gone. A slot change that follows a reading
now waits for that submission. After the fix, 400 seeds passed.
