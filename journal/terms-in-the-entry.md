# The terms of a split

## Problem

An instruction's setpoints had to sum to its level. A trim therefore needed a second entry, and the output of homes had no place at all.
Released entries never change their bytes, and about 30 places switch on the records that hold them.

## Options

| Option | Result |
|---|---|
| New records beside the old ones | Not built. Every reader would handle both for good |
| **The same records with `@Since(6)` components, and an entry type that selects the format version** | Chosen. Types 43 and 47 decode to one record, and only the code that tests header types changed |

`level_w` is the expected output in every split, so settlement reads the same field as before. An empty term means 0 at each point, so a region without terms costs 12 bytes more.

The trim's bound had to be checkable from the entry alone, and to allow a trim in a small region: 70% of the required power, plus 10 kW, plus 250 W a battery.
The `held` bitmap can tell a battery that is held at 0 W from a released one. No leader sets it yet.
