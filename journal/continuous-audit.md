# Auditing without a person

## Problem

`export` and `verify` needed someone to choose a span, keep a checkpoint and read the result. Nothing noticed a statement that
never came, or an instruction that was billed without a receipt (fault H3), until that person ran them.

## Options

These were compared by reasoning. Only the chosen ones were built, and none was timed on a large fleet.

| Question | Option | Outcome |
|---|---|---|
| What is kept | Every bundle, verified again as one span | Disk and time grow with the readings of the whole audit. |
| | One `BundleVerifier` for the life of the process | A restart loses the checks between bundles, and its receipts are fixed at construction. |
| | Only the checkpoint | The first guess, and wrong. Checkpoint n ends before seal n, so the cluster could replace that seal's metering cuts unnoticed. |
| | The checkpoint, each seal's hash and each revision's digest | Chosen. |
| Finding revisions | The event feed | Its positions expire, and it needs a dispatch leader. |
| | Only what the verified seals require | It finds a withheld correction, but never examines one that no seal justifies, which an invoice would still count. |
| | The whole listing once a period, and the seals for what is due | Chosen. |
| Alarm channel | A command or webhook | It is silent when the audit itself has died. |
| | Log lines, exit status and a Prometheus text file with a timestamp | Chosen. |
| After a failed bundle | Continue | After a fork every later bundle fails too, and the evidence fills the disk. |
| | Stop, and keep that bundle | Chosen. |

## Receipts

A receipt can reach the auditor after its period was verified. Ignoring it would leave a false alarm open, and accepting it by id would
skip the comparison of price and power. The state therefore has the number of receipts in each period's range, and revision 0 is
verified again when that number grows. Only the range's receipts go to the verifier, so each signature is checked about once.

## The verifier's archive

It had no network code. A second HTTP client on the JDK alone would have kept Netty out, at the price of a copy of the failover,
the resumable download and the PEM loading. The archive now has the client's jars. `ArchitectureTest` still shows that
`verify` and `explain` use none of them.
