# A settler that got a rotation's files late signed with its retired key

## Found

The model that fixed a rotation during a catch-up listed it as open. In a unit test, a settler with the old trust file published a
result of which the new trust file accepts only one signature.

## Cause

Only the files told a settler of a rotation.

## Fix

`rotate-key` journals the old key's retirement. It is a revocation, so it is in snapshots, reaches every node, and survives
restarts and restores. A settler signs nothing until it has loaded the revocations. Announcing the new key was rejected by
argument: a later rotation can replace it, so a settler that skips entries could apply an outdated announcement, while a
retirement is never undone.

A settler also counts its own signature only once a peer has returned it. That covers a rotation by an earlier release, unless
every host is late.

## Cost

Entry type 81, and one more message to each peer for each result. After a restart, a settler signs only once it has reached a
dispatch leader.

## Test

`SignatureExchangeTest.doesNotUseARetiredKeyThatEveryTrustFileStillLists` and
`doesNotCountASignatureThatOnlyAnOutdatedTrustFileAccepts`, and `RotateKeyCommandTest`.
