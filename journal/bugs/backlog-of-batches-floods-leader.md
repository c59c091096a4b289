# Resends of a backlog of batches took the leader's thread

- **Found by** a model that compared a stream of ceases with one of ordinary instructions.
- **Symptom.** While 64 connections sent batches of 200 instructions, 1 of 9 instructions for another region was accepted in 20 s. Answers took up to 6 s, and the leader changed.
- **Cause.** Each element carries the ids before it, and was resent every 100 ms: 4 million ids a second. The leader also decoded a stored outcome for each id.
  In a profile, 78% of its thread's samples were in receiving messages.
- **Fix.** An api node resends about 50,000 ids in 100 ms at most. The leader keeps the ids that it decided in the last 5 s in a set.
- **Result.** In two runs, 24 of 30 and 24 of 31 were accepted, and the others got `overloaded` at the node's limit of 4,096. Answers took up to 2.2 s, and about 44% of the queries got 503.
  The leader still changed in one run. The machine was overloaded, and that change was not traced.
- **Cost.** In a backlog, a lost message of a batch's last elements is resent after up to 1.7 s instead of 100 ms. A new leader still gets all at once.
- **Test.** `SubmissionOrderTest.limitsTheIdsThatABacklogOfBatchesResends`.
