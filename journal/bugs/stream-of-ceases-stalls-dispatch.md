# One identity's stream of ceases stopped all other requests

- **Found by** a model that reviewed the exemption of ceases and cancellations from all limits.
- **Symptom.** 64 connections sent batches of 200 ceases for one region. Of 67 instructions for another region, 40 got `overloaded` and 16 `no_quorum`.
  57 of 67 queries failed, and the leader changed. In the simulated cluster, a full disk did not slow the stream either.
- **Cause.** Stops were exempt from the limits on unanswered calls, but counted towards them. After 100 ms the leader decided all of them
  in order of arrival, without a pause for heartbeats, and each one read the whole queue.
- **Fix.** The ceases of one identity, and separately its cancellations, have their own limit of 1,024 unanswered calls on each api node, and count towards no other.
  On a full disk they get 1,024, and then one a second. The leader expedites each such source in turns of its own.
- **Result.** In the same scenario every instruction and query succeeded, and the leader stayed. An instruction still waits behind the stops that were admitted,
  for up to 1.0 to 2.2 s in five runs on an overloaded machine.
- **Rejected.** Journaling only the stops that end something on a full disk. A cease of an idle region still refuses instructions that are on their way.
- **Cost.** An identity's own flood can get its cease refused `overloaded`, which is not final.
- **Remains.** One stop a second still uses the reserve of a full disk, and a disk with space takes as many stops as the leader can decide, as it does instructions.
- **Test.** `StopStreamTest`.
