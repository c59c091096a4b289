# `demo` told users to trust the cluster's authority in their browser

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** its last lines named `ca.pem` as the remedy for the browser's warning.
- **Cause:** the text predates the console's own certificate. That authority could vouch for any site.
- **Fix:** it refers to the console's page.
- **Tests:** none: only a sentence changed.
