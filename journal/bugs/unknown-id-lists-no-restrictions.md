# A misspelt id listed no restrictions

- **Found by:** a model acting as a tester.
- **Symptom:** `restriction list --zone` with an unknown id printed an empty list and exited 0.
- **Cause:** the query did not tell an unknown id from one without restrictions.
- **Fix:** the API answers 404 and names the id.
- **Tests:** `RestrictionFilterTest`.
