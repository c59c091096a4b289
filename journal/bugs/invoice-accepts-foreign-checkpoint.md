# `invoice` accepted a checkpoint of another history

**Found by.** A model that tested the clients read it in the code.

**Symptom.** With another cluster's checkpoint, or one of a seal that a restore had issued again, `invoice` exited 0, and its `previous_pence` was not the earlier invoice.

**Cause.** Only the checkpoint's seal number was read.

**Fix.** It must equal the checkpoint that the cluster publishes for that seal. A consistency proof would not do: a seal that is issued again can extend the same tree and still cover other readings.

**Cost.** One more request, and a listing of all statements if that seal has none in the span.

**Test.** `InvoiceCommandTest.acceptsOnlyACheckpointThatTheClusterPublishes`.
