# `verify` refused a downloaded zip file without saying what to do

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** The message said only that the file is not a directory.

**Cause.** The verifiers read directories, and the console offers a zip file.

**Fix.** Both verifiers say to unpack it.

**Cost.** None.

**Test.** `UsageErrorTest.explainsAnInvalidArgument`.
