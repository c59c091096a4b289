# A copy of a restored cluster directory refused every update

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after a restore to new hosts, `cluster update` in a copy said that the epoch had been edited.
- **Cause:** the applied configuration was the newest host file whose hosts agree. The former hosts agree too, and a copy loses the times.
- **Fix:** only files of the highest epoch count.
- **Tests:** `ClusterInitializerTest.ignoresTheFileOfAFormerHostWhateverItsModificationTime`.
