# The baseline

Tag `baseline` is commit `f4563b86badd8358203c1086cdee31a8f92ac1eb`.

## Which commit

| Option | Why or why not |
|---|---|
| `b13d235`, the first with an end-to-end benchmark | Untuned, but its history checker reported false violations in any run with a correction, and the documented `curl` and Mosquitto commands had no tests. |
| `f4563b8`, the first with all of those | Chosen. |

The modules were developed side by side, so this commit already has some tuning: the gateway without a channel
pipeline, the leader's keepalive and warm-up, the class archive and the verifier's inner loops. Comparisons with
it understate the total gain. Each of those changes has its own figures in this directory.

## Figures

`bin/rubicell bench --workload stress --no-link-delay --duration-s 30 --seed S` on an idle 32-core AMD EPYC virtual
machine that also ran the simulators: 180,000 TLS connections. Each run accepted 1,000 of 1,000 instructions, counted
every acknowledged reading, verified every statement, and had no violation or election.

| Seed | 7101 | 7102 | 7103 |
|---|---|---|---|
| `ack_ms` p50 / p99 / max | 25.8 / 72.4 / 129.3 | 25.9 / 69.6 / 81.7 | 29.3 / 89.3 / 120.5 |
| `commit_ms` p50 / p99 / max | 15.6 / 45.8 / 60.5 | 14.9 / 47.6 / 56.8 | 16.3 / 37.9 / 50.7 |
| Regional delivery p50 / p99 | 194 / 468 | 173 / 439 | 218 / 552 |
| Fleet-wide delivery p50 / p99 | 368 / 628 | 332 / 542 | 431 / 616 |
| `reading_ack_ms` p99 | 1,934 | 1,895 | 1,950 |
| Setpoints received, applied | 6,043,692, 5,907,261 | 5,822,809, 5,654,973 | 5,648,913, 5,482,397 |
| `server_cores`, of which gateways | 8.74, 6.97 | 8.65, 6.92 | 9.35, 7.49 |
| `server_rss_mb` | 17,945 | 18,259 | 17,894 |
| Simulator cores | 7.42 | 7.39 | 7.96 |
| Connecting the fleet, s | 66.5 | 56.7 | 75.4 |

The third run waited 377 core-seconds for its host's processors, against 25 and 6.

With `--scale 0.1 --duration-s 20 --warm-up-s 10 --period-s 10` and field links, three runs had no violation or
refusal. `ack_ms` p50 was 17.4, 13.5 and 15.0, and the maximum 214.0, 212.4 and 213.4.
