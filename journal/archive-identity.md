# An archive names its cluster and epoch

## Problem

Two bugs had each survived a fix, and both had an expected-to-fail test.

- An empty mount point was taken for a new archive, after which replicas deleted entries that were only on a settler's own disk. Three rounds
  of inference (a `manifests` directory, loopback addresses, `/etc/fstab`) still missed a mount that `fstab` lacks.
- The old machines of an abandoned restore adopted the restored cluster's manifests, since both epochs wrote `manifests/N.json` with the same keys.

In both, the archive lacked a fact: whose it is, and which history an object belongs to.

## Options

None has timings, since the choice was about safety.

| Question | Option | Verdict |
|---|---|---|
| Whose is it? | More inference from the mount table | A bind mount of an empty mount point looks mounted. Deleted, with 63 lines that parsed `fstab` |
| | A marker with the cluster's id | Two clusters may have one id |
| | A marker with the id and the authority's key | Chosen. Data directories are tied to the same key. A rotation of the authority must keep the first key's digest in both |
| When is it checked? | Once, at a settler's start | A mount can go at any time |
| | Before every request | Doubles the scrubber's requests. A file that exists is checked by its digest anyway |
| | Before each write, and after each read that finds nothing | Chosen. Such a read costs three requests instead of one, and is repeated because the mount may have come in between |
| Which history? | The epoch inside each manifest | Names still collide, and an intact manifest is never replaced |
| | Copy all seals into the new epoch's directory | A restore would take time in proportion to the cluster's age |
| | Seals from the restore's first go under `epochs/E/` | Chosen. Earlier seals are common to both histories, so either epoch may archive or repair them |
| Where is that first seal kept? | Only in the archive | A restore may run on a machine that cannot write each host's own archive |
| | Only in `cluster.toml` | A restore from the directory that `cluster init` wrote would miss every later epoch's seals, and fork the history |
| | In both | Chosen. Settlers add their layout to the marker before their first write |

## Which history does a later restore continue?

If the marker names a later epoch than the cluster directory, either the directory is outdated or that restore was abandoned.

The first idea was the highest seal number. That is wrong: an abandoned restore may have made five seals, and the old machines, back later, only three. The second was
the latest sealed period among all histories. That is wrong too: old machines that boot again go on sealing, and would displace a restored cluster that has archived nothing yet.
So only the directory's own history and later epochs compete, by their latest sealed period.

## Upgrade

An unmarked archive that holds a seal with this cluster's signatures is marked by the settlers. Restores of earlier releases wrote at the root, and those seals stay there. An unmarked
directory without a seal needs `archive init`, which is a new step for a loopback cluster with an absolute `directory`. A bucket cannot be unmounted, so an empty one is marked at its first use.
