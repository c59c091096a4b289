# `fleet list` used only the last `--where` of a column

**Found by.** A model that tested the clients.

**Symptom.** Two regions were asked for, and one was listed without a message.

**Cause.** The options were collected in a map.

**Fix.** A repeated column is refused.

**Cost.** None.

**Test.** `UsageErrorTest.explainsAnInvalidArgument`.
