# An outdated slot file withheld the readings of a correct hub

**Found by** a model that tested [the gateway's slot file](renumbering-after-gateway-restart.md), which caused it.

**Symptom.** A hub changed its slots while its gateway's disk was full. After a restart of the gateway, 14 queued messages were withheld for good.

**Cause.** A failed write left the previous file in place, and the restarted gateway took its slots for the last ones.

**Fix.** A gateway that cannot write changed slots deletes the file, which a full disk allows. The file also starts with a CRC-32C, because
one flipped bit in a battery id had the same effect.

**Still open.** A read-only disk allows no deletion, and a gateway of an earlier release leaves the file as it is. A restarted gateway cannot tell such a file
from a current one, unless a peer has the newer table. The readings stay with the hub.

**Cost.** Until a write succeeds, the slots do not outlast a restart of every gateway.

**Tests.** `HubResendTest.takesTheResendsOfSlotsThatChangedWhileTheDiskWasFull` and `ignoresASlotFileWithADamagedBatteryId`. `takesTheResendsOfSlotsThatChangedAfterTheFileWasWritten` is expected to fail.
