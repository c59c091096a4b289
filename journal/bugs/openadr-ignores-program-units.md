# OpenADR took percent and amperes for kilowatts

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** 60% became a limit of 60 kW.
- **Cause:** only the event's descriptors were read, although its program's are their defaults.
- **Fix:** a poll fetches the program if an event names no units. An event whose program cannot be read keeps what it has, and gets nothing new. The first fix refused it as invalid, and a second tester showed that a 403 of 5 s then ended a live limit. A cache was not chosen, since it would follow a changed unit wrongly until it expired. The cost is one more request in such a poll.
- **Tests:** `EventTest.takesUnitsFromTheProgramUnlessTheEventHasItsOwn`; `OpenAdrTest.refusesAValueInItsProgramsOtherUnits` and `keepsALimitButAddsNoneWhileItsProgramCannotBeRead`.
