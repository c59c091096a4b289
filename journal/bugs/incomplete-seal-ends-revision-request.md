# A seal that lacked a shard used up a revision request

**Found by** a model that read the sealing code. A simulated cluster confirmed it.

## How it showed

A revision was requested while a shard was paused. The seal without that shard had `revise_all`, and the next one, which brought in its readings, did not.

## Cause

A request applied to exactly one seal.

## Fix

If a seal with `revise_all` lacks a shard, the next seal has it too. This includes the last seal of a UTC day.

## Cost

While such a shard stays silent, old periods with new readings from other shards are revised at every seal.

## Tests

`SealWaitTest.revisionRequestLastsUntilASealHasEveryShard`.
