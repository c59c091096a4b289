# Clients kept a connection that no longer answered

- **Found by** a model that put a TCP load balancer in front of two api nodes, and paused one.
- **Symptom.** `OperatorClient`'s ceases were unresolved after 60 s, although a new connection got one accepted at once. `dispatch events --follow` stalled too.
- **Cause.** Only TCP keepalives tested a connection, and the load balancer's kernel answers those. A request's timeout ended its HTTP/2 stream, and the retry used the same connection.
  Clients and node links also used only the first address of a name.
- **Fix.** `OperatorClient` sends a PING after 0.5 s of silence, and closes the connection 1 s later. Its attempts to connect overlap, over all addresses and then every second: a load balancer may still choose the hung node,
  and one attempt's timeout of 5 s is a request's whole life. The JDK's client has no PING, so `ApiClient` probes with HEAD on the same connection, and replaces that client. Any received byte counts as an answer, because on
  a slow link the probe waits behind downloads. For further addresses it puts the address in the URI and the name in SNI, which the certificate is checked against. Node links rotate over a name's addresses.
- **Not chosen.** Closing the connection at a request's timeout: an instruction may be held for 3 s on a healthy one. Moving all requests to Netty: admin ports speak only HTTP/1.1.
- **Node links** first had no PING, since each node has its own address and TCP notices a dead path in 3 s. But a port forwarder that has lost its own connection acknowledges data for ever.
  Each end now sends an empty frame every 2 s, and closes a link after 10 s without input. That also ends a plaintext link whose hello never comes. A PING after silence needs two frame types, and saves under a frame a second.
- **`BatteryClient`** connected only to a name's first address. It now treats each address as a gateway, so its failover and balancing cover them. Rotating inside the connector would have hidden from the client which gateway had failed.
- **Tests.** `ApiConnectionTest.replacesAConnectionThatStopsAnswering` and `opensASecondConnectionWhileTheFirstIsSilent`; `ApiClientTest.abandonsAnImportWhoseNodeFailsAProbe`;
  `NodeContextTest.sendsHeartbeatsAndClosesALinkWhosePeerStopsSending`; `BatteryClientTest.triesEveryAddressOfANameAndResolvesItAgainAfterAFailure`.
- **On a cluster** behind such a load balancer, a cease after the pause was accepted, and `events --follow` resumed 9.3 s after it. `dispatch send` and `dispatch regions` reached a name's second address, IPv4 or IPv6, behind
  a refusing one, and its second IPv4 address behind a silent one. Both refused a certificate for another name.
