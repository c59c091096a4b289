# A removed node's certificate was not listed

**Found by.** A model that followed the guide to removing and moving nodes. `certificate revoke` then exited with 1.

**Cause.** `cluster init` and `update` recorded nothing, and the list read only the directories of the present topology.

**Fix.** Both record each node's certificate before they write it. For clusters of earlier releases, the list reads every host's directory. `--all` shows an identity's earlier certificates, such as that of a moved node.

**Test.** `ClusterInitializerTest.recordsTheCertificateOfANodeThatHasMoved`.

In the same review, Bouncy Castle's EST client failed on `cacerts`, because it decodes base64 only if `Content-Transfer-Encoding` says so. Both EST answers now have that header.
