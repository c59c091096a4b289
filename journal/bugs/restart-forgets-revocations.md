# A restarted node forgot all revocations

- **Found by:** a model that tested the operator's clients, and one that reproduced the known issues.
- **Symptom:** after a restart without a dispatch leader, metering replicas, settlers and gateways served a revoked administrator, who could resume a replica.
- **Cause:** only dispatch replicas stored revocations. Every other node began with an empty list, and its admin port and links did not wait for a leader.
- **Fix:** `RevocationFile` stores the list in the node's directory, and `NodeContext` loads it before any port opens. The file names its authority, so a reused
  directory does not carry revocations into another cluster. A damaged line is logged and skipped. The file does not set the position from which the node polls.
- **Not chosen:** refusing callers until a leader answers. `cluster resume` must work without one.
- **Cost:** one rewrite of the file for each batch of revocations, off the node thread. A node that is killed before that write, or was down during the revocation,
  learns of it only from a leader.
- **Tests:** `NodeContextTest.refusesRevokedCertificatesAfterARestart`; `ignoresTheStoredRevocationsOfAnotherAuthority` guards the fix.
