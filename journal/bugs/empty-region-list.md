# An empty list of regions addressed the whole fleet

**Found by.** A model that tested the clients.

**Symptom.** `dispatch send --regions , --cease` ended every booking in every region. `--api ,` fell back to the local cluster directory.

**Cause.** `OperatorInstruction` sent an empty list as `["*"]`, although HTTP refuses an empty list.

**Fix.** The client and both options refuse an empty list.

**Cost.** A Java program that meant the whole fleet must pass `List.of("*")`.

**Test.** `OperatorClientTest.refusesAnEmptyListOfRegions` and `UsageErrorTest.explainsAnInvalidArgument`.
