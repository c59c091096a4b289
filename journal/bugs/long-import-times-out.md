# A long market import failed after 5 minutes

**Found by.** A model that timed imports: 10 ms a period when idle, and 90 ms on a busy machine.

**Symptom.** A year of half hours could take longer than the command waited, and failed although the api node was making progress.

**Cause.** Each period takes one commit, but the client's timeout was 5 minutes for any file. The api node also closes a connection after 5 idle minutes.

**Fix.** `ApiClient` waits for up to 6 hours, and sends a `HEAD` request each minute. That keeps the shared HTTP/2 connection in use. A node that does not answer one in 4 minutes
is abandoned, so a paused node costs 5 minutes, as before. Batching the commits was rejected as a change to the leader.

**Cost.** One request a minute. Other HTTP clients still lose an idle connection after 5 minutes.

**Test.** `ApiClientTest.waitsForAnImportWhileItsNodeAnswersProbes` and `abandonsAnImportWhoseNodeFailsAProbe`.
