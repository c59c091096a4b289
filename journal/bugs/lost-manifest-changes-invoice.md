# A lost manifest removed revisions from listings and invoices

## How it showed

A model acting as a tester restored from an archive with one flipped bit in an earlier seal's manifest. Listings answered 200 without that seal's period and correction, and `invoice` gave 0 pence for 125.

## Cause

Settlers index revisions from the manifests that they can read, and skipped that one.

## Fix

They list the seal's directory in the archive, and fetch its corrections' manifests. A listing fails if it covers another revision of that seal, or a period that is absent between two others.
The manifest is not computed and signed again, so those listings fail until it is put back. If the seal's directory is lost as well, or cannot be listed yet, its corrections are not known.
Listings omitted them at first. Now that of any earlier period fails.

## Test

`ArchiverTest.doesNotListAPeriodWithoutTheRevisionOfALostManifest` and `doesNotListAnEarlierPeriodWhileTheRevisionsOfALostManifestAreUnknown`.
