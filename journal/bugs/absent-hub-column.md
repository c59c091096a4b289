# An import without `hub_id` took every listed battery off its hub

**Found by.** A model that tested the reports.

**Symptom.** An import that only set reserves exited 0, and none of its batteries was available 8 s later.

**Cause.** An absent column and an empty value were both journaled as no hub.

**Fix.** For a file without the column, the leader copies each enrolled battery's hub into its row before it stages the part. `--dry-run` omits the column too. A look-up by the api node was rejected, because another import could change a hub before the first part is staged.

**Cost.** A new request in format version 3. Each part of such a file waits for one more confirmation of the leadership.

**Test.** `FleetImportTest.changesAHubOnlyIfTheFileHasTheColumn`.
