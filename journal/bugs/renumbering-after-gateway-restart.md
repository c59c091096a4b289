# A renumbering went undetected after every gateway had restarted

**Found by** the model that [added the slot tables](resend-counted-for-another-battery.md).

**Symptom.** A Paho hub swapped two slots against the protocol while all gateways restarted. Its resend counted for the other battery.

**Cause.** The tables were only in memory. An [earlier proof](undetected-renumbering.md) showed that only durable slots can separate this
hub from a correct one, and rejected a journal commit before each attachment.

**Fix.** Each gateway writes all tables to `data/slot-tables` in the background, within about a second of a change and otherwise once a minute.
No attachment waits for it. A restarted gateway still asks its peers before it uses a stored table, since theirs may be newer.

A stale table withholds the resends of a correct hub that has renumbered since. So a table is not stored or loaded a day after its last input,
nor if it is dated in the future.

**Cost.** A gateway writes a file, at an estimated 30 bytes for each battery behind a hub. If it cannot, it logs that and [deletes the outdated file](outdated-slot-file.md). The first
resends of a hub after a restart wait 1 s for the peers, as they did. A correct hub has resends withheld if it renumbered in the last second
before every gateway was killed, or if only a gateway that missed its renumbering returns. A restart of every gateway no longer releases resends
that were withheld in error.

**Still open.** The proof still holds when no gateway has the table: every file is lost, the hub has been away for over a day, or it attached in the
last second before the restart.

**Tests.** In `HubResendTest`: `detectsARenumberingAfterEveryGatewayHasRestarted`, `takesTheResendsOfUnchangedSlotsAfterEveryGatewayHasRestarted`
and `restartedGatewayPrefersThePreviousSlotsOfAPeerToItsFile`. `detectsARenumberingAfterEveryGatewayHasLostItsSlots` is expected to fail.
With Paho 1.6 and a killed gateway, the renumbered hub kept its message, and a correct hub's counted.
