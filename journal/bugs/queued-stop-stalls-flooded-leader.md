# One queued cancellation stalled a flooded leader

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an identity flooded, and cancelled one of its queued instructions each second. Another operator got `pending` or `no_quorum` for half of its requests.
- **Cause:** while any request outside the flood was queued, every decision searched all 8,000 for one that could go first.
- **Fix:** a failed search stands until a request outside the floods comes or goes, one that they name is decided, or a flood begins or ends.
- **Tests:** `ReadySubmissionsTest`.
