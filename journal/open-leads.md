# Suspected bugs that nobody has reproduced

Models that tested the system read these in the code, or saw them once. Confirmed bugs are in the README's known issues.

## Dispatch and delivery

- In one run under faults, an instruction reached no battery and had no `unsent` event. A later run showed a likely cause: the event comes only when all spans have ended.
- A leader that keeps its term through a pause of all replicas, or has under 256 MiB free, may not report a late start. Six such pauses each changed the term.
- An instruction of 2 s for 2 batteries once had 20 setpoints in its `delivery`, probably the stops of batteries that moved in later.
- When a site's partition heals, a settler that reconnects after its local replica may cause one needless handover.
- A battery whose only setpoint is at a later point of a profile, and that goes offline, may cause no re-split until the next rotation.

## Power and energy

- Inverters that lose 7% only in export delivered about 97% under reversing instructions 1.2 s apart.
- The projection counts an import for batteries whose export limit is 0, and frees 10% of an import as capacity after any export.
- For a profile in both directions, a refusal's `available_w` is the export's even if the import is stricter.
- A booking that needs all energy has no spare capacity for batteries whose gateway cannot send.

## Readings

- libmosquitto's `mosquitto_loop_forever` returned when a DISCONNECT for withheld messages was due, and the hub did not reconnect. Seen once.
- A libmosquitto hub without Request Problem Information whose window is full of invalid messages may get no later one through.
- The slot file's packet ids are up to 60 s old, so a gateway that restarts together with a hub may miss the hub's restart.
- A Paho hub that keeps withheld messages until its packet ids wrap gets `MQTT_ERR_QUEUE_SIZE` for those ids.
- A client with a withheld PUBACK gets one QoS 2 probe, although it was granted QoS 0 (MQTT-3.8.4-8).
- After a standby replaces a stalled session, a late attachment of the stalled one may make `BatteryClient` return to it.
- A gateway whose directory is read-only does not start.

## Settlement and restore

- A payload file above 2 GiB has not been through a cluster's export or archive.
- `restore` and `journal history` have no timeout for a hung directory mount.
- No test covers the calls of `confirmSeal` in `Settler` or the resubscription in `ReplaySession`; their parts have tests.

## Clients and certificates

- A market import takes two heartbeats a period, so 200,000 periods could take 5 of the command's 6 hours. Over HTTP/1.1, a silently dropped import is awaited that long.
- `OperatorClient.fetchStatus` waits 60 s for a paused api node before it asks the other.
- A revoked caller's resent change gets 503 with the reason `overloaded`, which is not its cause.
- `ruleset withdraw` suggests withdrawing the automatic `pay-as-instructed/3`, which is refused.
- A renewal, and a gateway's RSA certificate, always last 397 days. No command rotates a receipt key or the renewal authority.
- EST answers 500 on an api node with a full disk.
