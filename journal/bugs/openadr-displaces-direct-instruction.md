# OpenADR displaced an instruction that was accepted during a poll

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** While the server took 2 s to list its events, or answered 429, an operator's instruction of -3 kW was accepted. The client then booked a new event of 4 kW over it, and reported nothing.
- **Cause:** The client read the schedule before the listing, but dated its bookings at their submission, so the region's order of issue did not protect what was accepted in between.
- **Fix:** A booking's `issued_at` is the time at which the schedule was read. The schedule is read again after 250 ms or an `out_of_order`, and a new span that overlaps the booking starts the round again. At first any new span did, and a model that tested the fix showed that ten unrelated instructions a second then kept every event from being booked. An instruction that was issued before the read and commits after it still loses, as it does against any later instruction.
- **Tests:** `OpenAdrTest.keepsAnInstructionThatWasAcceptedDuringAListing` and `booksAlthoughAnUnrelatedInstructionIsAcceptedDuringEveryListing`.
