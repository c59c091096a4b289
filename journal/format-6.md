# Format 6: one stop, and facts in place of inference

## Problem

About 390 fixes had added 16,000 lines, mostly to infer what a message or entry did not say: which battery a hub's slot meant, which request
came first, whether a directory was the archive. Ten known issues could still lose data or money. Each needed a new fact in an entry or a message,
and several needed the same entry, so the format had to be agreed before any of them started.

## Options

None has timings, since the choice was about compatibility.

| Question | Option | Verdict |
|---|---|---|
| How do clusters upgrade? | Two rolling releases: one reads the new entries, the next writes them | Every replaced mechanism would stay for a release beside its replacement, and deleting them was the aim |
| | Stop every node once (chosen) | `COMMON` = `LATEST` = 6. Messages can be replaced, and only stored records keep readers |
| How do the terms reach the journal? | A re-split after each instruction, as before | It sends setpoints twice, and keeps older ones in flight at the barrier |
| | A second entry beside the instruction | A failover can commit one without the other |
| | One new type with `released_w`, `trim_w`, the held bitmap and the client's sequence (chosen) | Landed first with zero terms and both verifiers, so that control, order and settlement could proceed apart |
| How many algorithm versions? | One for each fix | Each released version stays in the specification and both verifiers for good |
| | One each, designed together (chosen) | `pay-as-instructed/4` and `gb-balancing/3` share one predicate for the new rules on readings |
| What happens to old messages' golden files? | Keep a decoder for each | Code that only old nodes would need |
| | List them as retired (chosen) | The files stay unchanged, and the test refuses a reuse of their ids |

A cluster that the last release wrote is the fixture `format-5.zip`. Format 6 has no golden files until it is released.

## Wrong guesses

- The instruction's entry was thought complete when it landed. A restore then needed `is_placeholder` in it; see
  [the bug](bugs/placeholder-paid-against-baseline.md). An unreleased format made that a one-line change.
