# After a restore, an open console hid new notices and refusals

**Found by.** A model that used the console in Chromium.

**Symptom.** After a restore that lost entries and a new login in the same tab, no new notice or refusal appeared until the journal had passed its old length.

**Cause.** The page kept only events with an index above its newest one, and a restore reuses lost indexes.

**Fix.** An event with a later journal time is new too. Reloading the page at each login was not chosen, because it would discard a cease whose outcome is unknown.

**Cost.** The lost journal's events stay listed until the page is reloaded.

**Test.** `ConsoleLabelsTest.retainsAnEventWhoseIndexARestoreReused`.
