# Suspected bugs that nobody has reproduced

Models that tested the system read these in the code, or saw them once. Confirmed bugs are in the README's known issues.

## Dispatch and delivery

- After a failover, the trim is inferred from magnitudes, which may be wrong for 2 s on a limited ramp with losses (`TrimController`).
- A gateway that is paused through a whole instruction may still report a half-open session's battery as idle.
- A change of hub sends no revocation to a battery that is disconnected, or among over 50,000 changed ones. `GatewayDelivery.detach` forgets the indexes of a
  battery's earlier ended session.
- After an outage across a booking's start, regions beyond the first 200,000 batteries, or with a due move, start a tick after the first grant.
- A batch element that was `overloaded`, and is repeated with a new `issued_at` within 1 s of the stop that passed it, may get a final `out_of_order`.
- With one of three dispatch replicas down, a cut between a settler and the leader causes no handover.
- In one run under faults, an instruction reached no battery and had no `unsent` event. It was not traced.

## Readings

- libmosquitto's `mosquitto_loop_forever` returned when a DISCONNECT for withheld messages was due, and the hub did not reconnect. Seen once.
- The slot file's packet ids are up to 60 s old, so a gateway that restarts together with a hub may miss the hub's restart.
- A Paho hub that keeps withheld messages until its packet ids wrap gets `MQTT_ERR_QUEUE_SIZE` for those ids.
- A hub with a withheld PUBACK gets one QoS 2 probe, although it was granted QoS 0 (MQTT-3.8.4-8).
- After a standby replaces a stalled session, a late attachment of the stalled one may make `BatteryClient` return to it.

## Settlement and restore

- A payload file above 2 GiB has not been through a cluster's export or archive.
- A restore trusts a settler's spool whatever its epoch. A second one before the next signed seal may take an old machine's entries.
- After one failed replay, a settler stayed not ready although it had its spool again. Seen twice; by the code it lasts a minute.
- The automatic `pay-as-instructed/3` keeps its period when the booking that postponed it is cancelled.

## Clients and certificates

- A market import takes 10 ms a period when idle and 90 ms on a busy machine, so a year of half hours can exceed the command's 5 minutes.
- A renewal always lasts 397 days. No command rotates a receipt key or the renewal authority.
