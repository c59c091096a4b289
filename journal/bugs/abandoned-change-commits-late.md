# An abandoned administrative change undid a later one

- **Found by:** a model that reproduced the known issues, and one that tested the Java client.
- **Symptom:** an `include` was answered 503 on a delayed link, or timed out in a paused api node's socket. The administrator then excluded the battery through another
  node. The `include` committed afterwards, and the battery was no longer excluded.
- **Cause:** a command had no deadline or precondition.
- **Fix:** the leader answers a caller's command with a ticket, a number that increases within its term. The api node sends the command again with the ticket, but only if
  the HTTP request is still open. The leader runs no command after one that has a later ticket and the same subject: a battery, fleet imports, rulesets or market values.
  It issues a new ticket instead, so concurrent callers see no error.
- **Not chosen:** a deadline in the command. The api node would set it only after its pause, and it does not cover a node that is killed while its message is delayed.
- **Second fix:** a proxy could deliver the request late, and the stream reset or close later still. Over HTTP/2 the api node now sends a PING once it has the ticket, and
  uses the ticket only after the answer, which follows any earlier reset. It costs a round trip to the client, and a distant client can lose more tickets to conflicting changes.
- **Third fix:** HTTP/1.1 has no PING, and a request that a proxy delivers late has the same bytes as a repetition, which must apply. The missing fact belongs in the request. The caller now fetches
  the ticket itself, as a version, and an api node answers 412 instead of replacing it. A journal index would need replicated state for each subject, and would miss a later change that had no effect and so no entry.
- **Fourth fix:** a market import took a new ticket for its later periods, and so overwrote a later import. It now ends with 412, or 503 without the header. All market values had been one subject, with which
  any two imports would restart each other without end. The subject is now one input of one period. A fleet import needs no such check: a later import voids its staged parts.
- **Limit:** a request without the header has only the first two fixes. Over HTTP/1.1, a server receives the same bytes at the same time whether a proxy delayed an abandoned change or the administrator
  sent it again on purpose. The second must apply, because released programs send no header, so the first does too.
- **Cost:** one more round trip to the leader for each administrative request, whose first command is sent twice. Instructions need no ticket.
- **Tests:** `CallPreconditionsTest`, `DispatchAccessTest.endsAnImportBeforeAPeriodThatALaterChangeHasSet`, `OperatorApiTest.refusesAVersionedChangeThatAProxyDeliversLateOverHttp1`,
  `OperatorApiTest.ignoresAChangeThatItsCallerAbandonedWhileTheNodeWasPaused` and `ignoresAChangeWhoseStreamResetAProxyDeliversLate`.
