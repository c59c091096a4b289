# `--enrolled-from` was silently ignored for enrolled batteries

**Found by.** A model that tested the fleet commands.

**Symptom.** An import of enrolled batteries with `--enrolled-from` succeeded without a word, and changed no enrolment time.

**Cause.** The option is defined for new batteries only, and the answer did not say which rows it had missed.

**Fix.** `warnings` counts the batteries that keep their earlier time. A refusal was not chosen: a file of the whole fleet with a few new rows is ordinary input, and so is its repetition.
Changing the time was not either: it decides the expected readings of published statements.

**Cost.** None.

**Test.** `FleetImportTest.reportsTheBatteriesThatKeepTheirEnrolmentTime`.
