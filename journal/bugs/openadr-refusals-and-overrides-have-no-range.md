# OpenADR kept refusals and overrides by whole interval, and lost them

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Three cases in plain use. A refused event inside a booked one was never reported, the lower event ran in its place, and every poll of that region failed. An event whose remainder was refused gave 0 W for good after the displacing event was deleted. After a restart, the client booked over an operator's cease, once its own later booking had cut the same span.
- **Cause:** The plan relied on a refused segment to displace a span. A refusal or override blocked its event's whole interval, since a status holds neither a refused request's span nor any cut but the last.
- **Fix:** The plan uses only the bookable parts. A refusal belongs to one segment of the effective schedule, and is recorded by a cancellation of the refused id whose own id names that segment and the event's version, so a value that is edited and restored is tried again. An override holds from its time on. A booking that another caller has cut is cancelled, under an id with that time, before the client displaces it. Adding those facts to the API's status was rejected, because every instruction would have to store its cuts. Each displacement or cancellation costs one more lookup, and each refusal one more entry. A refusal from before the upgrade is tried once more.
- **Tests:** `OpenAdrTest.reportsARefusedEventInsideABookedOne`, `booksARefusedRemainderAgainOnceItsRangeHasChanged` and `keepsACeaseThatItsOwnBookingWouldHide`.
