# Certificates for a whole fleet, and two installation faults

## Bulk issue

One `certificate issue` process for each request takes 33 hours for 180,000 batteries. Each starts a JVM, builds a Bouncy Castle provider and
syncs two files. `issue-batch` does that once, verifies and signs with AWS-LC on every core, and syncs only the inventory, since a lost
certificate can be issued again. These changes were not timed separately.

180,000 distinct P-256 requests took 16.6 s and 18.0 s (about 62 CPU seconds) on 8 CPUs of a machine that was busy with other work.
`certificate list` then read the 360,000 records in 8.7 s.

| Question | Chosen | Rejected |
|---|---|---|
| Source of the name | The file name, which the administrator controls | The request's subject, with which a device could name another battery |
| An unusable request | Nothing is issued, as for a fleet import | Skipping it, which a script would not notice |
| Inventory | One atomically written CSV file for each command | One appended file, which needs a lock and can end in a partial row; the journal, because the authority works without a cluster |

The nodes' TLS stack refuses Ed25519, P-521 and RSA-PSS keys (fault E5). Enabling them would add handshake types whose cost in a reconnect
storm is unknown, so their requests are refused.

## Renewal by EST

The plan was an intermediate, but every existing authority has a path length limit of 0. Only the chosen options were built, and the rate of renewals has not been measured.

| Question | Chosen | Rejected |
|---|---|---|
| The online key | A second trust anchor that only the MQTT and EST ports load. `Identity.fromCertificate` refuses other roles on these two. | A true intermediate: the root must be issued again, and every port would then trust the key unless a check stopped it |
| A renewal that races with a revocation | The successor keeps its predecessor's time of issue, so the identity's revocation always covers it | The current time, with which a holder that renews in a loop escapes |
| The port | Its own. The released layout has two free ports, hence two nodes. | The operator's, where a fleet's handshakes would delay instructions; the console's, where browsers would ask for a certificate |
| The record | Each device's latest, in 4,096 files on the api node. Losing them causes a false alarm. | A journal entry, which adds a stored format and enlarges every snapshot. One file for each device, the first design, takes 8 GB in blocks of 4 KB at 2,000,000. |

## Installation (fault E9)

| Fault | Reproduction | Fix |
|---|---|---|
| Shared archive | Two user ids wrote one `DirectoryArchive` of mode 2770. Under the unit's umask 0077 the second got `AccessDeniedException`. | With umask 0007 both succeed. Changing the mode after creation was rejected: a crash between the two steps leaves a directory that only one settler can use. |
| `noexec` `/tmp` | In a mount namespace, a dispatch node exited with 70. | The launcher selects another temporary directory, and the node starts. |

Both were checked once as root, outside systemd, and have no automated test.
