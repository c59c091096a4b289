# One page of the feed stopped a majority of the replicas

- **Found by** a model that tested the clients.
- **Symptom.** With 1,024 regions, one `GET /v1/events?limit=1000` over fleet-wide `out_of_order` refusals made two of three
  replicas exit, and a cease then got 503 `no_quorum`. The same model saw the latest events omit the newest ones after a large cease.
- **Cause.** A refusal named every late region, which took 67 KB. A page was limited by rows and not by bytes. The transport
  threw on a message over 64 MiB, on the node thread, and the api node resent the query to each new leader. A page that was cut
  always kept its oldest events, even if the latest were asked for.
- **Fix.** A page ends at 8 MiB, counting the region ids that the api node substitutes for indexes. A page of the latest events
  is cut at its old end. A refusal names 64 regions and counts the rest. A link drops, logs and counts any oversized message.
- **Cost.** A page of large events is shorter than `limit`.
- **Tests.** `FeedPageTest`, `NodeContextTest.dropsAnOversizedMessageAndKeepsRunning`.
