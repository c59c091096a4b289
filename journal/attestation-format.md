# The attestation format

## Problem

An auditor must be able to check who vouches for a statement, with stock tools and with a verifier written
from the specification. A signature on a statement says nothing about what was left out, so the history
needs a commitment too. Receipts are on the acknowledgement path, whose p99 target is 25 ms.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| Envelope | Detached signatures; Sigstore bundle; DSSE | DSSE with an in-toto payload. A Sigstore bundle holds one signature, and a quorum needs two. Detached signatures bind no payload type. |
| Payload | Include software version and time; only functions of the journal | Only functions of the journal. Settlers on different releases must sign the same bytes, and a verifier can rebuild the payload and compare bytes instead of interpreting it. |
| `keyid` | Present; absent | Absent. It is unauthenticated, and trying three keys on three signatures costs about 1 ms. |
| Trust | Keys in the journal; X.509; a text file | A text file with seal ranges. A key that the journal introduces is worth only as much as the journal, and certificate expiry would make a seven-year-old statement depend on a clock. |
| History | The hash chain alone; a Merkle tree | An RFC 6962 tree over entry hashes. Linking two checkpoints a month apart by the chain takes every header between them: at least 86 million of 112 bytes at 2,000 instructions a minute. The tree takes about 30 hashes. |
| Tree storage | Tiles; one frontier for each seal | Frontiers. Any node of a proof follows from one frontier and one range's headers, which are stored anyway. |

Ed25519 implementations, thread CPU time for a 200-byte message, four alternating rounds of 3,000 on a
busy 32-core virtual machine:

| | Round 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| JDK 25, sign | 604 us | 564 | 672 | 673 |
| Bouncy Castle 1.87, sign | 63 us | 30 | 36 | 38 |
| Bouncy Castle 1.87, verify | 78 us | 86 | 112 | 109 |

A burst of 40 receipts would take about 25 ms with the JDK, the whole latency target, and takes 1.5 ms
with Bouncy Castle. That made signing one Merkle root for a batch of receipts unnecessary. The cost is one
more library in the verifier.

## Wrong guesses

- The first specification ended a checkpoint at the seal's own entry. That needs the dispatch cut to be the
  entry before the seal, so the leader would have to stop accepting instructions until its log was
  applied. The cut is the leader's applied index instead, and seal n lies in range n + 1. A checkpoint
  therefore fixes readings only up to the previous seal, which the auditor's guide says.
- A quorum of distinct keys is not enough once keys rotate: one settler then owns two. Signers are counted.
  The converse, one key listed under two signers, makes one signature count twice, so the trust file
  refuses it.

## What the forgery tests showed

`ForgeryTest` re-signs each forgery with trusted keys. Three of them verify from the bundles alone, and the
tests assert that: a journaled but unagreed ruleset, a consistently rewritten history, and an omitted
instruction. They fail only with the pinned digest, the stored checkpoint and the receipts. A stored
checkpoint that no bundle can be connected to is a failure, not a warning; otherwise leaving out the proof
would pass a fork.
