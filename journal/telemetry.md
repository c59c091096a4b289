# Live telemetry and declarations

## Telemetry

Polling `/v1/regions` visits every battery on the leader, so the console sampled 2,000,000 batteries only every 8 s, and no figure had an age.

- **The leader takes one sample a second, for all api nodes.** It reads sums that the report worker already has, so the cost follows the regions. Each api node holds one open query, and repeats it at once. That reuses the redirection
  to a new leader. A subscription would have needed its own.
- **The id is the Unix second.** Every node holds the same samples, so a client resumes anywhere, with no state on the server. Journaling the samples would have kept them through a restart of all api nodes, at 13 KB a second for figures that statements replace.
- **The age is the readings' mean.** A gateway sums their times of arrival, so the leader's total is a sum too, and a silent gateway makes it grow. The oldest reading would be nearly 5 s in any large region, which says nothing. Unchanged summaries used to be omitted
  from reports. Now each has a new time, which costs an idle fleet what a busy one already paid.
- **A new leader waits for the readings of the available batteries,** for 1.5 s at most. A fixed 500 ms was enough in the simulation, but with 2,000,000 batteries on separate hosts, that sample covered 86,440.
- **Server-sent events,** because browsers and `curl` read them. A stream takes its next event from the history only when the socket has room, so it needs no queue.

## Declarations

A limit is an offer, so 330 regions need 64,000 searches. These are CPU milliseconds for one region of 6,000 batteries of 12 models, as the range of three baselines, on a busy machine:

| | No bookings | 48 blocks, at 15% of their offers | 48 blocks, sold out |
|---|---|---|---|
| Each offer alone | 2 to 13 | 71 to 96 | 344 to 508 |
| Plans continue from the flows before the half hour, with copy on write, and no probe after a minimum cut | 2 to 5 | 27 to 35 | 173 to 309 |

The node thread's part is 0.2 to 0.6 ms. Even 30 ms for 330 regions is too much for a request, so the leader keeps the tables, and refreshes them with a quarter of one background thread. A request waits only for regions whose inputs have changed.

- **The slack of one plan** would give all half hours in one pass, but only as a lower bound. A declared limit would then differ from the offer. It was not built.
- **The journal has only the fact of a change.** The feed needs an entry, and the values would add up to 380 KB for each round. So a new leader computes everything again, and announces every region.
- **Nothing runs until somebody asks.** The entry carries the time until which leaders go on, so a client that only follows the feed is served after a failover, and other clusters' feeds are as before.
- **The tolerance is against the last announcement of each half hour,** not the last table, so a slow drift is announced too.

## Measured

With 2,000,000 batteries in 330 regions on separate hosts, through a change of leader and the loss of a site, `age_ms` was 1.2 s at the median, 1.7 s at p99 and 2.1 s at most. Of 162 seconds, one had no sample.

`rubicell-benchmarks/src/main/python/operator_benchmark.py` ran once, with 18,000 batteries in 330 regions, and the whole cluster on 4 cores of a busy machine:

| | |
|---|---|
| Age on arrival at a client, with a killed leader | 1.1 s at the median, 1.5 s at p99; no sample was missing |
| Declarations of all regions | 38 ms as JSON, 165 ms as CSV |
| The first request to a leader | 2.5 s, or 8.6 s with 48 bookings in each region |
