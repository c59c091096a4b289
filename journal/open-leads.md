# Suspected bugs that nobody has reproduced

Models that tested the system read these in the code, or saw them once. Confirmed bugs are in the README's known issues.

## Dispatch and delivery

- Frequent instructions that put 950 fleet-wide bookings at risk write over 2 GB of entries in a period. Its seal, export and verification are untried.
- After a failover, the trim is inferred from magnitudes, which may be wrong on a limited ramp with losses (`TrimController`).
- A battery whose `hub_id` changes is not stopped. It still ran 4 s later. Seen once.
- The cease dialog can stay amber after a re-split although every battery has stopped.
- At a load average of 100, an operator's first connection to a saturated api node took over 5 s (`QueryFairnessTest`). Seen once.

## Readings

- With Request Problem Information, a reading of a slot that was never enrolled may hold the later readings of its message.
- A gateway looks up each battery that has left a hub once a second, so a large replaced hub may fill the lookup queue.

## Journal, archive and restore

- Two full metering disks of three may never be archived. A low disk's snapshot may leave only 64 MiB.
- Repeating a finished `restore` before any start changes `complete` to false, and adds a second cease. Seen once.
- After a gap that held a move, a later enrolment takes its offset, so a kept availability entry may name another battery.
- A restore lowers the archived index only in the snapshot, so a replica that replays its log may regain the higher one.
- `restore` may refuse for good if a key was replaced while its settler was down, and its first seal has passed.
- A listing may omit a statement whose digest no answering settler has received, which raises a false `fork` alarm.
- After a minority's mistyped host is reverted, `certificate list` may hide the expiry of the certificates that those hosts run.

## Clients and certificates

- An abandoned administrative change may still undo a later one if a proxy delivers it late and keeps the connection open.
- A market import that the client repeats on another api node counts its own earlier values as unchanged.
- A renewal always lasts 397 days. No command rotates a receipt key or the renewal authority.
- `fleet import --enrolled-from` is ignored for an enrolled battery, without a warning. Seen once.
- The verifiers disagree below a directory whose name is not UTF-8. Seen once.
- A revocation without `issued_until` needs a query, which overload may refuse.
- One failed download may leave the console's later statements unchecked for provisional prices.
