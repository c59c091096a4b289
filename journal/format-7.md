# Format 7: one stop, and one new version of each rule

## Problem

Models acting as testers reproduced over 100 bugs in the release of format 6. The largest group needs a fact that no entry holds: each battery's
own use. Others need entries that are bounded in bytes, or a different amount in a statement or a payout. Several fixes change entries at once, so the
format and the rule versions had to be fixed before any of them.

## Options

None has timings, since the choice was about compatibility.

| Question | Option | Verdict |
|---|---|---|
| How do clusters upgrade? | Two rolling releases: one reads the new entries, and the next writes them | The wrong baselines would be paid for another release |
| | One rolling release, whose leader writes new entries once every node reports version 7 | The four estimates of own use, and the old gateway messages, would have to stay beside their replacement, only for the upgrade's minutes |
| | Stop every node once (chosen) | `COMMON` = `LATEST` = 7. **The cost is an outage** for the time of a restart, in which batteries return to their homes after 15 s and keep their readings |
| How many rule versions? | One for each fix | Each released version stays in the specification and both verifiers for good |
| | One each (chosen) | `pay-as-instructed/5`, `gb-balancing/4` and `pro-rata/2` |

Format 6's golden files were written by the code of its release, `2a482e9d`, before the version was raised. The fixture `format-6.zip` is a run of
that release's `demo`. Format 7 has no golden files until it is released.

## Wrong guesses

- The documented command was expected to write format 6's golden files. It could not: three records of that format refuse every sample that the
  generator made, because they need an empty component, a negative number or an operator's name.
- An entry type's layout followed `COMMON`, so a component added to a payload class would have changed a released type. Each type now has a fixed version.
