# A batch reordered acknowledged instructions

- **Found by** a model that tested dispatch, and one that tested the clients.
- **Symptom.** A region ran at +12,000 W although its last instruction asked for -4,000 W, and a cancellation got
  `unknown_instruction` for a target that arrived within its timeout.
- **Cause.** A batch was ordered by overwriting each element's `after` with the id before it. That lost the element's own `after`, and
  an id that was already decided broke the chain. A timeout released the head of a chain, whatever the head's own timeout.
- **Fix.** Each element carries the ids of all earlier elements beside its own `after`, and `HeldSubmissions` waits for all of them. A
  timeout ends only the wait for a request that has not arrived; 3 s bounds every wait, which also ends cycles. A resubmission is
  answered at once, but what follows it still waits for the held requests before it. `OperatorClient` keeps naming an unresolved
  instruction for 3 s after a later one is answered.
- **Rejected.** A position in the batch, counted by the leader, is smaller. A new leader would not know which positions were answered.
- **Cost.** The submission message gains a list in format version 3: up to 1.3 MB for a batch of 200 with ids of 64 characters. A request
  other than a cease may wait beyond its own timeout for a held predecessor, and a cycle takes 3 s instead of 100 ms.
- **Remained.** A chain through a recent resubmission: see `request-overtakes-through-resubmission.md`.
- **Tests.** `SubmissionOrderTest`, `OrderedSubmissionTest`, `InstructionBatchTest`.
