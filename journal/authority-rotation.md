# Replacing the authority

**Problem.** A leaked authority ended a cluster. Data directories, `revocations.txt` and `archive.json` all named the hash of its key, and every reader of `ca.pem` took one certificate.

## What identifies the cluster

| Option | Result |
|---|---|
| Rewrite the markers at the rotation | Backups, stopped nodes and old disks keep the old name, and a restore needs them. |
| A new file with a cluster id | One more file to copy, which restore and `archive init` would need too. |
| **The successor's subject repeats the first key's hash** | No stored byte changes, and any `ca.pem` still identifies the cluster. |

## The order of the steps

A device that trusts only the old authority cannot reach a server with a new certificate, and so cannot fetch the new authority either.

| Option | Result |
|---|---|
| Cross-sign the new authority with the old | One step fewer. But the authority has a path length of 0, so the cross certificate must be self-issued, with the same subject. That depends on each device's path builder, and was not tried. |
| **Clients first, then nodes** | Every chain stays one certificate long. The old key has to sign nodes' certificates for the whole overlap. |

The state is the set of key files in the authority's directory, so each step is one rename, write or deletion, and no file can disagree with the keys.

## Open connections

A handshake checks the issuer once, so a connection would have outlived its authority. The check that already closes revoked and expired certificates now knows the issuer too.

That would close every node link at `retire`. A closed link is opened again after at least 50 ms, and the election timeout is 60 ms. So a node that has its new certificate opens a second link, sends on that, and closes the first 2 s later.
Messages may be reordered anyway. The same check records who still uses an old certificate, because the list of issued certificates cannot show that an operator has not restarted its client.

## What it cannot do

The thief of a key can forge a device certificate with any serial number, and renew it by EST during the overlap. The renewing node has nothing that the thief lacks, so only `issue-batch` excludes that, and EST [refuses by default](bugs/forged-certificate-outlasts-rotation.md).

## Under load

A local cluster of five dispatch replicas and two gateways ran on 4 shared cores, with 500 to 1,000 simulated TLS batteries and 20 instructions a second. After `move-clients`, the operator connected again with its new
certificate, and a second fleet with new certificates took over from the first. In one run, the four steps saw 1,138 instructions. None was refused, the slowest took 40 ms (36 ms before the rotation), and the leader did not change.
The links needed 16 s to move. `AuthorityRotationTest` moves a device by EST, with curl and Mosquitto.
