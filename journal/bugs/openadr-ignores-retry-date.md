# OpenADR ignored a `Retry-After` date

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** requests continued 2 s after a 429 that named a time 15 s ahead.
- **Cause:** only seconds were read.
- **Fix:** a date counts from the response's `Date`.
- **Tests:** `VtnClientTest.countsARetryDateFromTheServersClock`.
