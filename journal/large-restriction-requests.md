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
