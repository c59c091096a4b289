# A restore ignored the disks below a node's former host

**Found by** a model acting as a tester.

**Symptom.** The surviving disks were copied below their former host, as the guide suggested. `restore` exited 0, lost 5 of 5 acknowledged instructions, and did not name those disks.

**Cause.** `listDataDirectories` kept one directory for each node, and only present hosts' archives were read.

**Fix.** Every `data` directory of a node under `hosts` and `former-nodes`, and every host's archive, is a source. Such a replica may be an old copy, so it does not count towards `complete`.
No settler runs on such a directory, so the command refuses if only that holds the last seal.

**Test.** `RestoreDirectoriesTest.readsTheDisksOfAFormerHostButTakesThemForOldCopies` and `refusesASealThatOnlyAFormerHostHas`.
