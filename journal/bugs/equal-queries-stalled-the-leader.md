# One reader's requests for declarations stopped dispatch

- **Found by:** a model acting as a tester.
- **Symptom:** with 1,000 regions, 200 open requests for `/v1/declarations` made most instructions fail, and the leader handed over.
- **Cause:** equal queries share one reply, which was paced once, but its 3 MB were encoded for each in one task. Every large reply had that fault, such as a page of events.
  After each finished region, `DeclarationKeeper` also sorted the pending regions of every waiter, although no thread was free.
- **Fix:** `ReplySender` paces all copies after the first at 50 MB a second, in turns by reply and by caller. A copy that waits 1 s is discarded, and its api node asks again. The keeper stops once its threads are busy.
- **Cost:** 200 equal requests for 3 MB take 12 s in all, so most of them time out with 503.
- **Test:** `DeclarationTest.pacesTheCopiesOfOneAnswerByTheirBytes`.
