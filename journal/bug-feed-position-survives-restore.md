# A follower of the feed missed the cease of a restore

**Found by.** A model that tested the retries of `dispatch events --follow`.

**Symptom.** The command resumed after index 14 of the lost journal, and never printed the cease at index 11 that had ended a booking.

**Cause.** A restore reuses lost indexes, and a position has no epoch.

**Fix.** Each page has the epoch, and the command exits if it changes.

**Cost.** A new member of the page. Other programs must check it, because a position stays a plain index.

**Test.** `EventsCommandTest`.
