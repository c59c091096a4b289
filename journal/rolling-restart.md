# A rolling restart at peak

Every acknowledgement must stay under 500 ms, and no feasible instruction may be refused. The command is
`bench --workload stress --scale X --period-s 10 --event OFFSET,rolling_restart,all,GAP`. Each row is one run on a
shared host.

| Commit | Batteries, cores | Gap, ms | Worst acknowledgement, ms | Refused |
|---|---|---:|---:|---|
| `9971c74` | 9,000, 8 | 1,000 | 1,146 | 12 `out_of_order` |
| `e52b6c1`: api warm-up, `after_timeout_ms` | 18,000, 8 | 1,000 | 689 | None of 6,360 |
| `56cc317`: one connection to each api node | 72,000, 16 | 1,000 | Not reported: the run was stopped before its check | 174 `insufficient_capacity` |
| The delivery changes of `31ba287`, and thread scheduling | 72,000, 16 | 500 | 316 | None of 5,520 |

## A slow predecessor

The leader waited 100 ms for the instruction named in `after`, then went ahead, and refused that one when it arrived.
A longer wait for everybody would delay each successor of an instruction that never arrives, such as an invalid one.
Only the client knows which case it is. So a request may ask for up to 3 s. The client library does, and sends the
held instruction again if its predecessor ends without an entry. It also names the latest *unresolved* instruction:
naming the previous one let a successor overtake a slow instruction after a quick refusal in between.

## The restarted api node

Wrong guess: that the slow acknowledgements came from cold code in the api nodes alone. In the worst burst of the
second run, the running node had most answers after 43 to 161 ms, and the client saw all of them after 539 to 547, a
second after the other node had started. The JDK's HTTP client opens a connection for each concurrent request until
one exists, and ran those handshakes on the thread that reads answers. The client now keeps one connection to each
node, and reopens it in the background.

## Refusals while gateways restart

The journal's availability entries showed 42,000 of 72,000 batteries as `slow_link` for 20 s after a later drain of
that run; the entries from the time of the refusals were already deleted. The batteries' histories showed that they
applied 85 to 99% of their setpoints in time in both intervals. So the delay was on the way back: the remaining
gateways were full, read confirmations late, and took that for slow links.

| Option | Verdict |
|---|---|
| An applied setpoint never counts as slow | A link that really degrades would stay in dispatch. Not built. |
| Subtract the smallest excess over all links | A queue that is served in rotation has some answers without delay. Not built. |
| Subtract the mean excess over about 1,000 applied setpoints, never below the link's shortest round trip | Chosen. An expired setpoint gets no allowance. |

A restarted gateway is empty while the others are at their connection limit. A battery chose among them at random,
with a doubling backoff, so thousands stayed offline for 20 s. It now tries its preferred gateway first, and none
twice. The last run had both changes and thread scheduling, so their separate gains are not known.

Still open: a gateway drains in 6 s, but under load each peer completes only about 300 handshakes a second. Up to
16,000 batteries, about one gateway's, were offline at once in the third run. They keep their setpoints for the hold
timeout, and the others carry the level. Asking a battery to move before its connection closes would avoid that, but
needs a new message.

The benchmark waits only for readiness and for 99% of the connections. `cluster status --safe-to-stop` is stricter;
see [the operations guide](../docs/operations.md#restart-or-upgrade).
