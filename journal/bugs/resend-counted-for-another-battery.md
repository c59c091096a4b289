# A resent reading counted for the battery that had taken its slot

**Found by** a model that reproduced the doubts in this journal on a real cluster.

**Symptom.** A Paho hub swapped two slots on a new connection while its library resent three messages. Each battery was credited with the
other's energy.

**Cause.** A reading names only a slot, and the gateway resolved it with the slots of the new connection.

**Fix.** The gateways share the last slots of each hub and client id in memory (`HubSlotTables`). `SlotHistory` marks a slot that has
another battery, and a resent reading from before that change is not taken. The mark passes to later connections until the hub sends a new
message with no resend pending. If no gateway knows the previous slots, a hub that reads reason codes gets its resends back.

Crediting the slot's previous battery was rejected: after a second reconnection, nothing tells which numbering a message has. The first
version shared a table only after a connection's first reading. The original case still failed, because its first connection delivered none.

**Cost.** Two messages between gateways in format 3. Each hub's table goes to every gateway every 10 to 15 s, and a gateway keeps at most 64
MiB of them. The load was not measured. A hub that renumbers, and loses its link before any reading arrives, has those resends treated as
ambiguous.

A restart of every gateway lost the tables until [a later fix](renumbering-after-gateway-restart.md). Without a client id, only a battery that changes its slot is detected.

**Tests.** `HubResendTest.countsNoResendForTheBatteryThatTookItsSlot` and its neighbours.
