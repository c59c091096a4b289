# The acknowledgement barrier

**Problem.** P2 forbids a battery to start an instruction older than an acknowledged one. A battery
that compares indexes cannot keep that alone: setpoint J may still be in flight when the newer I is
acknowledged. Ignoring in-flight setpoints in the code fails 25 of 50 delivery tests.

## Options

| Option | Acknowledgement waits for | Verdict |
|---|---|---|
| Indexes only | Nothing | Breaks P2 |
| Every battery confirms I | The whole fan-out, 200 to 500 ms at full load; forever if one is offline | Not built |
| Deadlines, and always wait `W` | 252 ms | Built, as the fallback |
| Deadlines, and gateways report older setpoints in flight | One gateway round trip, or the rest of a battery's | Chosen |

## Decisions

- **Gateways follow state, not the log.** An update holds each changed region's latest setpoints.
  A lost message, a new leader and a restarted gateway take the same path, and the leader keeps no
  queue for a gateway.
- **A grant is a field of an update.** "Apply the grant's index before using it" cannot be got wrong.
- **A report names the oldest setpoint in flight by region,** not the instructions that it blocks. It
  stays true forever, and is valid for entries that the gateway skipped. A new leader needs no
  rosters to pass the barrier: in simulation its first instruction waits at most 3 ms.
- **Followers get reports every 100 ms,** not on every change as first designed. They use them only
  for retries, and a new leader gets a fresh one with the first grant request. That saves four of
  five messages in a burst.
- **A battery that moves between regions** escapes reports by region. Instead of a second kind of
  report, a gateway holds its reported index for one window after any enrolment change.
- **Deadlines are counted by millisecond** for each batch, so the latest unconfirmed one is found
  without a timer or a list node for each setpoint.

## Fences

The commit and the barrier ran in sequence, and the barrier began with building each gateway's columns.
A fence ([delivery.md](../docs/delivery.md#announcements)) starts it at the append. Figures are from the runs
in [thread-scheduling.md](thread-scheduling.md), as the median wait after the commit in ms.

| Scheduling | Without fences | With |
|---|---|---|
| The kernel's default | 4.9, 4.5, 4.6 | 1.5, 1.8, 2.5 |
| Classes and dedicated CPUs | 1.8, 1.8, 1.8 | 0.6, 0.7, 0.7 |

The p99 of that wait did not improve (14 to 15 ms without, 13 to 42 with, in the first row), because a
stalled receiver outlasts a commit. The cost is one more small message to each gateway for an
instruction; rounds are 50 us apart for each gateway. The dispatch event loops used 0.43 to 0.45 cores
without fences and 0.43 to 0.46 with them.

- **No timeout ends a pause.** A gateway cannot know whether its report has been used. Only the entry
  at that index, or a committed later term, proves that resuming is safe.
- **A pause that each fence extends** was rejected on paper: instructions that come faster than commits
  would stop a region's delivery for good.
- `models/announcement.pml` has 194,797 states without a violation, and each of its five mutations has a
  counterexample.

### A credit for pauses

At first a pause was never extended, and was followed by as much time without one. With 2,000,000 batteries behind hubs
the acknowledgement's p99 then stayed at 36 to 53 ms. **Wrong guess:** that splits and the shared disk were the cause. In a
hop trace on an idle machine the commit's p99 was 14 ms and the barrier's 24, and slow barriers ended a median 7 ms after the
gateway *applied* the instruction. So their fences had had no effect.

A fleet-wide instruction in a burst nearly always finds some region paused or just resumed. It then waits for its setpoints,
which take up to 19 ms to select for a gateway. Its own long pause denies one to every instruction that follows, and their
updates queue behind its own.

A region now has a credit of 50 ms, which keeps the same long-run limit of half the time. The rules alternated every 800 ms in
two runs of 66 s at 6,000 instructions a minute. Cells are p50 / p90 / p99 / maximum in ms of 3,300 instructions.

| Settlers | Rule | Acknowledgement | Over 25 ms | Wait for confirmations, p99 | Delivery p99: regional, fleet-wide |
|---|---|---|---|---|---|
| Nice 19 | Strict | 7.8 / 16 / 37 / 67 | 121 | 23 | 173, 229 |
| Nice 19 | Credit | 7.3 / 13 / 24.5 / 37 | 27 | 9.9 | 172, 197 |
| `SCHED_IDLE` | Strict | 7.6 / 15 / 31 / 39 | 80 | 18 | 161, 199 |
| `SCHED_IDLE` | **Credit** (chosen) | 6.9 / 11 / 16 / 26 | 3 | 7.3 | 161, 190 |

A gateway's thread never preempts, so during a seal it waited for a settler's time slice whatever their weights. A waking thread
does preempt `SCHED_IDLE`. That is one run of each, and the second was also faster between seals, so its gain is uncertain.
Statements appeared 5.8 to 9.8 s after the end of their period in the first run and 4.6 to 9.9 s in the second, grace included.

Three untraced runs of 30 s then had a p99 of 27.3, 25.2 and 21.8 ms, so **the target is only reached, not assured.** The commit is now most
of it (22.5, 17.4 and 16.8). Such a run has about 15 fleet-wide instructions, each with a [floor of 8 ms](leader-thread.md#what-remains-and-the-roofline)
during which three more arrive, and 30 instructions make its 99th percentile. Its one seal also adds 200 to 300 MB/s to the disk that all replicas share.

## Field links

The wait is the rest of the round trip of the slowest battery with an older setpoint in flight, and
batteries are dispatched up to a round trip of `W` - 50 ms. A shorter deadline cannot help: the gateway
does not know which direction holds the delay, so the battery would discard the setpoint. Sending nothing
until a burst ends would delay every delivery, and was not built.

But the order is free. A gateway sends only about a quarter of a burst's setpoints while the burst lasts, and can
choose which. Two full-scale runs of `stress` alternated the variants, with 720 to 1,600 instructions each:

| Run | Order during a burst | Acknowledgement p50 / p90 / p99 | Over 25 ms | Regional delivery p99 |
|---|---|---|---|---|
| 1 | Region by region | 7.4 / 173 / 216 | 20% | 613 |
| 1 | Shortest links of all regions first, and the longest directly after the burst (`4fd15c6`) | 27 / 106 / 165 | 50% | 711 |
| 2 | Region by region | 6.7 / 177 / 212 | 24% | 587 |
| 2 | **Region by region, but links over 100 ms last** (chosen) | 6.9 / 119 / 159 | 23% | 548 |
| 2 | Those two without pacing of long links | 6.9 / 186 / 215 and 6.9 / 141 / 175 | 24%, 27% | 509, 535 |
| 2 | The chosen one, with 25 ms of pacing tolerance instead of 10 | 7.5 / 116 / 161 | 25% | 492 |

Delivery here includes the link. The tolerance was set between the two, at 18 ms.

**Wrong guess:** that sorting would bring the p99 to about 90 ms. It puts setpoints of every region in flight, so half
of the instructions wait, where the plain order touches only a few regions during a burst. And the p99 belongs to the
one burst in ten that arrives during the previous fan-out, whose long links are in flight in any order.

## The model

`models/barrier.pml` has two replicas, an election, registration, unbounded message delay and a battery
with no memory. With 3 entries, 4 instants and a window of 2, Spin searches all 4,377,903 states in 13 s
and finds no violation. Each mutation has a counterexample:

| Rule removed | States to the counterexample |
|---|---|
| Reports include setpoints in flight | 4,830 |
| The fallback waits a whole window | 4,934 |
| A grant's index is applied before sending | 6,337 |
| A closed connection is no confirmation | 9,203 |
| A new leader commits before it grants | 26,906 |
| A majority confirms a grant | 32,195 |
| The deadline runs from the request, not the reply | 55,398 |
| A deregistered gateway counts for one window | 265,001 |
| Only a registered gateway gets a grant | 955,531 |

Larger bounds did not finish. Two setpoints in flight with 4 entries was stopped after 100 s. One
setpoint with 4 entries and 7 instants was stopped at 179 million states and 14 GB, without a violation.

## A silent gateway

Every instruction of the 0.9 s before a silent gateway's deregistration waited a whole window, although that gateway's setpoints cannot outlive its
last grant. At 6,000 instructions a minute that is 90 instructions for each failure.

| Option | Verdict |
|---|---|
| Deregister sooner | A pause of the gateway's collector would then cost its batteries' delivery records |
| Every replica counts from the gateway's last request | A follower hears requests only every 100 ms, and cannot know what the leader granted |
| The leader counts from the later of its election and the last request (chosen) | Only the instructions of the first window wait, and only for its rest |

The model now has 11,131,208 states without a violation. Three more mutations have counterexamples: ignoring the leader's own grants (28 states),
ignoring an earlier leader's (10,600), and using the rule after learning an entry of a later term (76,872). In `BarrierTest`, an instruction 100, 200
and 260 ms into a silence waits at most 153, 53 and 1 ms, where each waited 252. The slowest acknowledgement of a failure does not change.

## The previous leader's grants

When the leader's site is lost, its gateways fall silent too. The new leader assumed that they had got a grant just before its first commit. So an instruction
waited for the failure's detection, the election and that commit, 120 to 200 ms together, and then for a whole window.

A grant needs a round of heartbeats that a majority answers, and that majority shares a replica with the next leader's voters. So each vote now carries the time since its
sender last answered a round, and the window runs during the election. The candidate's own last contact would not do, because it may be the one replica that was cut off.

| Rule | Counterexample without it, in states |
|---|---|
| A vote carries the age of its sender's last round | 8,342 |
| A restarted replica counts from the end of its recovery | 13,808 |
| The age is that at the vote, since a replica still answers the old leader after a pre-vote | 370,991 |

The leader also no longer waits for grants that it sends after the commit, because they carry the entry. Before, a live gateway's first request to a new leader restarted its
window, just when that gateway was busiest. The model has 9,324,502 states without a violation.

In `BarrierTest`, the time from the leader's failure to the acknowledgement is now at most 253 ms. That is the floor, since a gateway that is only cut off can deliver for that long.

## Wrong guesses

- The wait for confirmations was expected to be the barrier's main cost. Without link delay, the median
  instruction waited 1 ms for them, and 10 ms for the busiest gateway to *read* the update.
  [setpoint-pacing.md](setpoint-pacing.md) continues from there.
- P2 was expected to be the hard part. It held in every seed from the first run; the accounting of
  delivered setpoints had three bugs ([bugs/collected-delivery.md](bugs/collected-delivery.md)).
