# Temporary clusters ran out of ports

**Found by.** A run of CI, while other test clusters ran on the machine.

**Symptom.** A system test failed with "no block of 480 loopback ports is free".

**Cause.** All temporary clusters of a machine shared 11 blocks.

**Fix.** 34 more blocks, below the ephemeral ports of Linux, are used once those are taken.

**Cost.** None.

**Test.** `PortBlockTest`.
