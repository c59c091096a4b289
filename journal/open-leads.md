# Suspected bugs that nobody has reproduced

Models that tested the system read these in the code, or saw them once. Confirmed bugs are in the README's known issues.

## Dispatch and delivery

- A leader that keeps its term through a pause of all replicas, or has under 256 MiB free, may not report a late start. Six such pauses each changed the term.
- An instruction of 2 s for 2 batteries once had 20 setpoints in its `delivery`, probably the stops of batteries that moved in later.
- When a site's partition heals, a settler that reconnects after its local replica may cause one needless handover.
- Once a flood has evicted 1,024 refusals, `CommandResultCache.isPossiblyEvicted` drops any identity's older call with `after`.
- A plain flood just after an election once failed another operator's requests too.
- A full disk refuses exclusions.
- At `1de5a231`, simulation seed 702699 has a battery whose setpoints expire six times in 3 s while it stays available. Its link may be narrow; that is untraced.
- A resent status has an old uptime, which `BatteryLink.recordUptime` takes for a reboot.
- A device that never subscribes, and whose readings are 3 s old, postpones its subscription timeout without a limit.
- In simulation seed 701657 at `b66352c7`, a hub looked its batteries up just before their enrolment, and none was attached 10 s later. Seed 703339 at `1de5a231` is a race of the harness: a random instruction displaces the probe.
- `GET /v1/telemetry?regions=R` answers 404 until the first sample after the import that created the region.
- The history checker may report two right journals: `P1_WRONG_SPAN` for a re-split with a level but no setpoints after its span, and `DL9_LEVEL_CHANGED` for one that ends early at 8 points.

## Power and energy

- Idle homes whose load rose to about their setpoint during an instruction were taken for an ignored stop after a cease, in three runs.
- After five of ten reserve-held homes of 100 kW moved away, their former region metered -50 kW under a level of 0 W for a period, in three runs.
- A meter that is polled every 5 s gave 0.8 kW for 4 kW.
- The projection frees 10% of an import as capacity after any export. If a battery has half of that loss only when it exports, a later import may be offered up to 5% of the earlier one too much, and would then be reported at risk.

## Readings

- libmosquitto's `mosquitto_loop_forever` returned when a DISCONNECT for withheld messages was due, and the hub did not reconnect. Seen once.
- A libmosquitto hub without Request Problem Information whose window is full of invalid messages may get no later one through.
- A Paho hub that keeps withheld messages until its packet ids wrap gets `MQTT_ERR_QUEUE_SIZE` for those ids.
- After a standby replaces a stalled session, a late attachment of the stalled one may make `BatteryClient` return to it.

## Settlement and restore

- A fleet at its level was charged 24 to 26 pence in the period in which some of its homes first connected, in four regions. A newcomer is listed offline with 0 W, so its readings do not count in a window that lacks one, while the baseline has its own use.
- A gap that holds a `rating_restatement` leaves its ruleset in force without it.
- An audit that always lags a shared witness may raise `witness`.
- `restore` and `journal history` have no timeout for a hung directory mount.
- No test covers the calls of `confirmSeal` in `Settler` or the resubscription in `ReplaySession`; their parts have tests.
- Regions of 120 homes with meters of 10 Wh, instructed as soon as they were offered, got baselines of 29 to 96 kW for 72 kW. Noise was not separated from bias.
- `invoice` does not await a baseline that late readings revise. With any approved correction, a lost manifest of a later month may fail it.
- `rotate-key` may ignore `--first-seal` after a failed attempt. A repeated restore may refuse a former host's disk whose last entry the first one rehashed.

## Clients and certificates

- Two `rubicell openadr` for different servers, with one `client_name` and a common region, may cancel each other's bookings. An event that moves to another program keeps its price.
- OpenADR: a 5xx for one program fails the whole poll of a target.
- `authority move-clients --not-leaked` releases the directory's lock between its two changes.
- A market import takes two heartbeats a period, so 200,000 periods could take 5 of the command's 6 hours. Over HTTP/1.1, a silently dropped import is awaited that long.
- A revoked caller's resent change gets 503 with the reason `overloaded`, which is not its cause.
- A renewal, and a gateway's RSA certificate, always last 397 days.
- EST answers 500 on an api node with a full disk.
