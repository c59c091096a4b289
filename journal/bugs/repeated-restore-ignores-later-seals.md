# A repeated restore ignored the seals that the first one lacked

**Found by** a model acting as a tester.

**Symptom.** A restore read a backup of the archive up to seal 3. The archive returned with 7 seals, and a second restore exited 0 at seal 3. Four published statements changed.

**Cause.** The first restore mapped the seals from 4 to its own epoch's directory, and only the configured and later epochs were read.

**Fix.** Each earlier epoch of the layout is read too, if it has a seal from the next epoch's first on. The command refuses if that history has the latest period, and otherwise names it in `ignored_disks`.
It does not continue that history by itself, because nodes may have acknowledged instructions in the later epoch.

**Test.** `RestoreArchiveTest.refusesToIgnoreTheSealsThatAnEarlierRestoreLacked`.
