# Bugs in fleet changes

## A retired battery was moved

An import's rows are validated when they are staged, and turned into entries after the last part. A retirement between the two
made the leader journal a move of a retired battery. At the next period, applying it vacated an offset that the new region did
not have, on every replica and at every restart.

The leader now skips such a row, and applying a move of a retired battery does nothing, so that an affected journal opens. Deferring
retirements until an import ends was rejected: an abandoned import would block them for ever.

`CommandSequenceTest` interleaves import parts with other commands, restarts and period boundaries. Five of its twelve seeds
failed before the fix. After it, 150 seeds found nothing else.

## Kilowatts under a watt column

`5,5,10` was enrolled as a 5 W battery. Power limits that are all below 100 W are now refused. The first rule looked at each limit
alone, and would have refused a real battery with a trickle charger. A capacity in kilowatt-hours only gets a warning, because
a test rig that must run empty in seconds has the same numbers. A site of 100 kW or more that is written in kilowatts cannot be
told from a small battery.
