# An unreadable archived object was neither repaired nor reported

## Found

A model that tested how failures are reported found it. A bucket answered 503 for one object, of which every settler had
a copy. Tests showed that such an object also stopped eviction, and such a manifest stopped archiving after a restart.

## Cause

Every read error was taken for an outage, and the scrubber's next success cleared the failure.

## Fix

After an error the object is read twice more, between requests for an absent key. If only the object fails, it is
damaged, and is repaired or named as lost. A file whose repair fails is named too, as is a manifest of an unknown
version, which one flipped bit can produce. That manifest is still not replaced.

## Cost

A failed read costs up to five more requests. An intact manifest that cannot be read is replaced by a settler's copy of
it.

## Test

`ArchiveErrorTest`.
The manifest that is not replaced is its expected failure `repairsAManifestWhoseVersionIsDamaged`.
