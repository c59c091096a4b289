# A fork between two audits

**Problem.** A cluster that showed one history to the operator and another to an auditor passed both audits. Each held a consistent chain of checkpoints, and nothing compared them.

## Between audits

| Option | Result |
|---|---|
| A consistency proof between the two parties' latest checkpoints | The accused cluster must supply it, and a proof that fails shows a third party nothing. |
| **Keep every seal's checkpoint, and compare those of one seal** | Two signed notes that differ are the whole proof. It needs no request to the cluster, and costs one file of 300 bytes a period. |
| Each audit accepts `add-checkpoint` from the others | It needs the cluster's proofs again, and an endpoint that writes. Serving one static file is enough, and is the interface that `tlog-witness` gives monitors. |

The first design compared a peer's file only when the audit had reached its seal. A peer that polls a little sooner is then always ahead, and is never compared. Its checkpoints are therefore stored until the audit reaches them.

A comparison alone fails silently: the peer may be down, or the cluster may keep the two audits at distant seal numbers. So a peer must cosign a checkpoint that this audit has verified too, or the alarm `witness` follows.
The deadline runs from this audit's verification. A deadline from the period's end would be missed at once after each correction, since the state keeps only the seal of a period's latest revision.

## Standard witnesses

Sigsum's witness refused `checkpoint.txt`. It needs an origin that is derived from the key, a key name equal to the origin, one signature, and no extension line.

| Option | Result |
|---|---|
| Change `checkpoint.txt` | Released verifiers would refuse new bundles, and the seal number, which selects the trusted keys, would be unsigned. |
| A second note with one origin and every settler's signature | A witness accepts any one trusted key, so one faulty settler could block the log for good. Sigsum's takes only one key. |
| **One log for each settler key** | Two majorities share a settler, so only one side of a fork is cosigned for a quorum. A new key is a new log. |
| Exchange and archive those notes with the checkpoint | A second signature round and a new field in the manifest, for notes of which a witness wants only the newest. |
| **Sign on request, from the published manifest** | Nothing is stored, and seals from earlier releases work. A quorum of settlers must be up, as for publication. |
| Settlers submit to the witnesses | The auditor would have to get the cosignatures from the cluster, and settlers would need a route to the internet. |

The origin is in Sigsum's namespace although the leaves are not Sigsum's. It is the one origin that `sigsum-witness` accepts, and the protocol lets other witnesses accept any.

ML-DSA cosignatures are not read. Lines of unknown keys are ignored, so a witness that has both kinds of key works.

## Trial

`sigsum-witness` of sigsum-go 0.14.1 serves one log, so three of them ran with one key behind a proxy that routed by origin. A cluster with 10 s periods was stopped, its directory copied, and the two copies run in turn.
Before the fork, two audits got cosignatures for all three logs. After it, the witness answered the second audit with 422, and that audit raised `fork`. Each audit also raised `fork` from the other's
served checkpoint, and `compare` accepted both proofs. The specification's vectors were computed with OpenSSL, without this project's code.
