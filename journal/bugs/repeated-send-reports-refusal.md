# Repeating an unresolved instruction reported a refusal while the batteries ran it

**Found by.** A model that tested the clients.

**Symptom.** An acceptance was lost, and the cluster then lost its majority. `dispatch send` exited 3 and advised a repetition. That printed `refused, no_quorum` and exited 1, although the instruction was active.

**Cause.** A submission knew only its own attempts. An unresolved result also carried the last answer, which said `refused`.

**Fix.** A possible repetition stays unresolved unless the refusal is final or the request is invalid. The client recognizes one by its age, which needs no state and so survives a restart of the program. The command recognizes one by `--issued-at`. An unresolved result says `pending`.

**Cost.** A first attempt with `--issued-at` exits 3, and not 1, while there is no leader.

**Test.** `OperatorClientTest.reportsNoRefusalOfAPossibleRepetitionThatReachedNoLeader`, `ExitStatusTest.exitsWithUnknownOutcomeIfARepetitionReachesNoLeader` and `SubmissionTest.neverReportsARefusalAfterALostResponse`.

**Second attempt.** A model that tested this fix repeated an instruction after 1 s, while the first submission was still retrying, and got a refusal. The client now also counts its open submissions by id (`ApiConnectionTest.clientReportsNoRefusalWhileAnEarlierSubmissionIsUnresolved`).
