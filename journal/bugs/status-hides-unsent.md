# `dispatch status` never said that an instruction was not sent

**Found by** a model that read the command.

**Symptom.** The status of an instruction that had reached no battery lacked the line "NOT sent", which a resubmission prints.

**Cause.** Only the answer to a submission had `unsent`.

**Fix.** The leader's reply to a query for events lists the unsent ones, and their outcomes have `"unsent": true`.

**Cost.** One component of a message in format 4. A leader of an earlier release sends none, so the field is absent rather than false.

**Tests.** `SlowHostTest.reportsAnInstructionThatNoGatewayCouldSend`.
