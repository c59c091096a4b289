# A settler stalled if it lacked a peer's new key

## Found

A model that tested key rotation suspected it from the code. In a unit test, the last of three settlers never completed a result.

## Cause

Since the fix for [late rotation files](late-rotation-files.md), a settler's own signature counts only once a peer returns it. Peers that had
finished returned only their own two, of which its trust file accepted one.

## Fix

A settler that has finished also returns the offered signatures that its trust file accepts.

## Cost

One verification for each signature of a late offer.

## Test

`SignatureExchangeTest.completesLastAlthoughItsTrustFileLacksAPeersNewKey`.
