# An attach before an invalid record was dropped

**Found by** a model that tested readings.

**Symptom.** A hub sent a reading, an `attach` and an invalid record in one message, and the `attach` was never answered.

**Cause.** A slot change that follows a reading waits for the message's submission, which the error skipped.

**Fix.** The error path runs those changes too. It has no cost.

**Test.** `GatewayReportTest.takesAnAttachmentBetweenAReadingAndAnInvalidRecord`.
