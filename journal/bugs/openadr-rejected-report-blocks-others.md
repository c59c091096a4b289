# One rejected OpenADR report stopped all later ones

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** on a server that requires unique names, two equal refusals got 409 at every poll, and a later `USAGE` report was never sent. A report that was deleted on the server had the same effect.
- **Cause:** names lacked the event's id, and a poll ended at its first failure.
- **Fix:** names end in a hash of the id. A rejection is kept until the poll's end, and refreshes the list of sent reports. The first fix changed the whole name, and a second tester showed that the upgrade then sent every report twice.
- **Tests:** `VtnClientTest.sendsUniquelyNamedReportsBesideARejectedOne`.
