# An import that changed reserves answered that it changed nothing

**Found by.** A model that tested the clients.

**Symptom.** Removing the reserves of four batteries gave `changed_count` 0. A file without `reserve_wh` could also lower a capacity below the stored reserve, after which the output of `fleet list` no longer imported.

**Cause.** Only rating changes were counted, and only a reserve in the same row was compared with the capacity.

**Fix.** A reserve change counts unless the import enrolled the battery or changed its rating too. A capacity below the stored reserve is refused.

**Cost.** The snapshot holds up to 2,000 more indexes during an import.

**Test.** `FleetImportChangeTest`.
