# One rejected OpenADR report stopped all later ones

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** on a server that requires unique names, two equal refusals got 409 at every poll, and a later `USAGE` report was never sent. A report that was deleted on the server had the same effect.
- **Cause:** names lacked the event's id, and a poll ended at its first failure.
- **Fix:** names include the id. A rejection is kept until the poll's end, and refreshes the list of sent reports. After the upgrade, reports that are still due are sent once more under their new names.
- **Tests:** `VtnClientTest.sendsUniquelyNamedReportsBesideARejectedOne`.
