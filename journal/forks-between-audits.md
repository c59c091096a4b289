# A fork between two audits

**Problem.** A cluster that showed one history to the operator and another to an auditor passed both audits. Each held a consistent chain of checkpoints, and nothing compared them.

| Option | Result |
|---|---|
| A consistency proof between the two parties' latest checkpoints | The accused cluster must supply it, and a proof that fails shows a third party nothing. |
| **Keep every seal's checkpoint, and compare those of one seal** | Two signed notes that differ are the whole proof. It needs no request to the cluster, and costs one file of 300 bytes a period. |
| C2SP witnesses and cosignatures | Not built. A standard witness refused the checkpoint's origin and its `seal N` line, so settlers would have to sign and store a second note. |

The first design compared a peer's file only when the audit had reached its seal. A peer that polls a little sooner is then always ahead, and is never compared. Its checkpoints are therefore stored until the audit reaches them.

**What witnesses would add.** The settlers' signatures show that the cluster issued a checkpoint, but not that the peer saw it, or when. The parties must get that from the route by which they exchange the files.
