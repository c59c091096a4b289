# The history checker took a right refusal of a ruleset for a violation

- **Found by:** the history checker itself.
- **Symptom:** A run without faults failed `P4_RULESET_WRONGLY_REFUSED`.
- **Cause:** A booking's requested start had passed 0.3 s before, but a newer instruction had moved its span's start 19 s ahead. It had not started, so the refusal was right. The check used only the requested start.
- **Fix:** It uses the checker's model of spans. A run of 60 s with the self-test was added to CI and taken out again: two of its first five records had different false reports, so others are likely.
- **Tests:** The failing record passes `--recheck`, with its self-test.
