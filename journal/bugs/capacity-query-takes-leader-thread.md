# One reader took the leader's thread

- **Found by** a model that tested dispatch.
- **Symptom.** With 576 bookings in each of 40 regions, one reader of `/v1/regions?start_at=` in a loop raised the median
  acknowledgement from 10 to 120 ms.
- **Cause.** The pause after a query counted batteries only, but this query bisects over each region's spans.
- **Fix.** The projection counts the spans that it follows, and every query's pause includes them. Each step of the bisection
  projected the unchanged schedule again, and now does so once. These queries have their own queue, so their pause delays no other kind.
- **Cost.** Over such a schedule, the leader answers about one of these queries a second.
- **Test.** `BookedEnergyTest.pausesQueriesByTheNumberOfSpansThatTheyProjected`.
