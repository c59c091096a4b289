# Where the time goes at 2,000,000 connections

## The question

[Two runs](two-million-connections.md) showed that the cluster survives the loss of a site, and misses the targets for reconnection and cost. They did not show
which hosts are last and why, or what an acknowledgement waits for when nothing has failed. One machine cannot hold 2,000,000 connections, so this needs separate hosts.
