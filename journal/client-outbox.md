# The Java client's outbox

**Problem.** `BatteryClient` held unacknowledged readings only in memory. Each application had to store them, and to map them to their batteries' present slots after a restart.

| Option | Result |
|---|---|
| Segments that are deleted when all their readings are acknowledged | One reading of a battery that is not enrolled keeps a whole segment, so a hub of 1,000 would store 1,000 times too much. |
| A log of readings and acknowledgements | Twice the writes, and loading needs a set of every (battery, second). |
| An embedded database | A dependency for every device, for one queue. |
| **A log of readings, rewritten from memory** | Chosen. A resend is harmless, so acknowledgements need no record. |

The file is rewritten once it holds more than twice the unacknowledged readings plus 60 for each battery, so the cost for each reading is constant, and a crash resends about a minute.
A line has a reading and its checksum, so damage loses only that line; length-prefixed blocks would lose everything after a damaged length.

Writes run on their own thread, because a sync on flash can outlast a delivery window. The price is that a crash loses the write in progress. `syncReadings` waits for it.

The constructors without an outbox were removed, so that a program must choose. A default directory was rejected: two clients on one machine would share it.

**Limit.** A rewrite needs room for the unacknowledged readings, so an outbox cannot shrink on a disk that is completely full. The failure listener is told.
