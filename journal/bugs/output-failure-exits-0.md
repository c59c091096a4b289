# Commands exited 0 although their output was not written

**Found by.** Two models, one that tested the clients and one that tested the reports.

**Symptom.** With output to a full disk, `invoice`, `statement`, `verify` and `dispatch send` exited 0 without a message. `dispatch events --follow` outlived its pipe.

**Cause.** `PrintStream` hides write errors until `checkError` is called.

**Fix.** All three entry points exit through `ProcessExit`, which prints a message and turns status 0 into 74. Both `--follow` loops end on the error.

**Cost.** A command whose output is cut by `head` prints that message.

**Test.** `ExitStatusTest.failsIfStandardOutputCannotBeWritten`.
