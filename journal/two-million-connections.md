# 2,000,000 connections on separate hosts

## The question

One machine of 32 cores holds about 200,000 TLS connections, or 2,000,000 batteries behind hubs or light gateways. It cannot show three things:

- whether the leader keeps up with 168 real gateways, their readings and 330 regions, across a network;
- how long 112 gateways with one core each take for the handshakes of a lost site, and what that does to dispatch;
- what the servers cost at that size.

The last attempt [failed](site-loss.md#2000000-connections-a-failure). [`run_on_hosts.py`](../docs/benchmark.md#losing-a-site) repeats it, and also
lets the site return.
