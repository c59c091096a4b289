# On a low disk, batteries exported through their owners' reserves

**Found by** a model that tested dispatch with 400 MiB free.

**Symptom.** A battery passed its `reserve_wh` at 5 kW, while an idle one had ample energy.

**Cause.** Below 512 MiB the leader journaled neither availability nor corrections, and only a re-split stopped a battery.

**Fix.** Those entries may use the first half of the disk's reserve, on a majority of the replicas. They have no bound, so the rest stays for ceases.
Independently, the gateway revokes an export below 1/32 of the capacity above the reserve, which is half of the charge at which a re-split ends it.

**Cost.** A low disk fills sooner, and followers report one more flag. Below 256 MiB nothing replaces a stopped battery, which `shortfall_w` shows.

**Test.** `FullDiskTest.stopsExportAboveTheOwnersReserve`.
