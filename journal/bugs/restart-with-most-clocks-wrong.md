# A restart with most clocks wrong refused ceases, also after the clocks were corrected

**Found by** the model that fixed the case of [a minority of wrong hosts](restart-with-clocks-ahead.md). **The wrong start itself cannot be avoided.**

## How it showed

All replicas restarted while most hosts were wrong, and journal time took their clocks. A cease was refused as `expired` or `issued_in_future`. After a correction of every clock,
the error shrank by 50 ms a second, and not at all if it exceeded 1,000 s.

## Cause

`issued_at` was compared only with journal time. The correction looked like any other step of most hosts, which journal time must not follow at once.

## Fix

After a restart of all replicas, a node that most hosts have outvoted, and whose clock has never agreed with journal time, *disputes* it.
The first version lacked the first condition, so a node that joined after a wrong step of all hosts made journal time follow that step.

- A cease or cancellation is accepted if it is on time by a disputing clock, or by the leader's wall clock when most hosts agree with that.
- Once every running node agrees with a disputing clock, nothing supports journal time any more, and the replicas step to that clock.

A cease that is accepted ahead of journal time would make every instruction `out_of_order` until then, which is 30 days if the operator's clock was the wrong one. It therefore orders
others only within 60 s.

## What cannot be fixed

| Remainder | Why |
|---|---|
| The start takes the wrong time, and seals periods early if it is ahead. | No monotonic clock survives a power loss. An outage of 1 minute with most hosts 2 minutes ahead gives the same disks and messages as one of 3 minutes with the other hosts 2 minutes behind. In the second, the cluster must start by itself, and one wrong clock must not set its time. |
| After a start ahead, journal time stands still for the length of the error, and other instructions are `expired`. | Entries with that time are committed, and journal time never decreases. |
| If every node was wrong alike, a cease by the right clock is refused until they are corrected. | It equals a stale cease to a cluster with right clocks, which must be refused. The refusal states the difference, so the operator can adjust `issued_at`. |
| In that case, a correction is followed slowly, or over 1,000 s only after a restart of all replicas. | It equals a wrong step of all hosts after a right start. |

## Cost

After a restart of all replicas with one wrong host, a cease that is on time by that host's clock is accepted. If all other hosts later step to that same clock, journal time steps too.
A replica that restarts later knows of no dispute, so as the leader it accepts a cease only by journal time or most hosts.

## Tests

`HostClocksTest.wrongStartEndsOnceAllClocksAreRight` and `WrongJournalTimeTest`. `HostClocksTest.restartWhileMostHostsAreWrongDoesNotMoveJournalTime` is expected to fail.
