# Shortening an OpenADR event undid a cease

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** The operator ceased a running event of 20 minutes. The server then truncated it to 10 minutes with `duration`, and the client booked it again.
- **Cause:** A booking's id hashed the truncated end, so the shortened interval had no earlier outcomes.
- **Fix:** The id has the interval's own end. Leaving the end out altogether was rejected: every id would change at the upgrade, and every ceased interval would be booked again. An interval whose own time or value is edited is therefore a new request.
- **Tests:** `EventTest.truncatedIntervalKeepsItsSource`.
