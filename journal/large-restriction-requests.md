# Large requests for restrictions

## Problem

`evening` at 2,000,000 batteries adds 40,593 restrictions in one request. The leader decoded it, examined it, applied it and looked up its guarantees in one task each. Every follower applied it in one task too.
The api node resends an unanswered command every 100 ms, and the leader decoded each copy. The request must still add every row or none.

## Options

| Option | Verdict |
|---|---|
| Make the one entry cheap | 10 ms is 250 ns a row, and finding a battery alone misses the cache three times |
| Apply the entry in slices | Heartbeats would pass, but every later instruction would wait as long as before |
| The api node sends small commands | A failure between two would leave some rows added |
| Inactive rows, and an entry that activates them | Atomic for readers too, but every index and query would have to know of them |
| **One entry of encoded parts, each of which then gets an ordinary entry** | Chosen |

The first entry costs a copy of its bytes. It obliges any leader to append the parts, so the outcome is all or none without the caller. Verifiers and checkers can ignore it.

## Costs

- A reader can see some parts for about a second. The regions are verified once, after the last part.
- Other administrative commands wait for that second. The journal holds the rows twice.
- The leader does not decode the ids to order conflicting commands, so a large request conflicts with any other change of restrictions. The api node then repeats it with a new ticket.
- One restriction that names 100,000 batteries is still one part.

## Result

One replica ran in one process in virtual time, with 2,000,000 batteries in 330 regions, and added 40,000 opt-outs as its first restrictions. Cells are CPU milliseconds on a busy machine, and each row is one run.

| Version | Longest steps | All work |
|---|---|---|
| One entry | 240 to apply it, 211 to examine it, 46, 36, 31 | 853 |
| Parts, and one guarantee | 37 for the guarantee, 34, 19, 10 | 928 |
| **Parts, and a guarantee for each 1,000** | 36, 20, 17, 14. The 40 guarantees took 43 together, which virtual time does not divide into slices | 1,063 |
| The same, with restrictions in the warm-up. Not kept | 43, 34, 26, 18, without the guarantees | 1,097 |

The longest remaining step derives one region's restrictions for the first time, in cold code. A single restriction causes that too. The target of 10 ms is missed.
